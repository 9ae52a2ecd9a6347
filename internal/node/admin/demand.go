package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

const (
	// maxImportBytes limits the body of one import, which is spooled to a temporary file.
	maxImportBytes = 16 << 30
	// spoolStepBytes of that file are written between two measurements of the disk.
	spoolStepBytes = 1 << 20
	// maxHistoryLead is how far in the future a row of history may start, which allows for a wrong clock.
	maxHistoryLead = time.Hour
)

// demandEndpoints serves history and hints.
type demandEndpoints struct {
	server    *Server
	service   *demand.Service
	catalog   *catalog.Catalog
	loop      eventloop.Loop
	clock     topology.Clock
	isDiskLow func() bool
}

// AddDemandEndpoints adds POST /v1/demand and POST /v1/hints, whose bodies are plain or gzipped CSV, and GET and
// DELETE /v1/hints.
func AddDemandEndpoints(server *Server, service *demand.Service, shards *catalog.Catalog, loop eventloop.Loop, clock topology.Clock, isDiskLow func() bool) {
	e := demandEndpoints{server, service, shards, loop, clock, isDiskLow}
	for pattern, serve := range map[string]func(*http.Request) (any, error){
		"POST /v1/demand": e.importHistory, "POST /v1/hints": e.importHints, "GET /v1/hints": e.queryHints, "DELETE /v1/hints": e.queryHints,
	} {
		server.Handle(pattern, func(request *http.Request) (any, error) {
			if len(clock.Topology.Regions()) == 0 {
				return nil, adminapi.Errorf(http.StatusServiceUnavailable, "the node has not joined a cluster yet")
			}
			if request.ContentLength > maxImportBytes {
				return nil, adminapi.Errorf(http.StatusRequestEntityTooLarge, "the body has %d bytes: expected at most %d", request.ContentLength, maxImportBytes)
			}
			return serve(request)
		})
	}
}

func (e demandEndpoints) createConstraints(report *importReport) demandcsv.Constraints {
	return demandcsv.Constraints{
		Regions: e.clock.Topology.Regions(), LatestStart: e.clock.Now().Add(maxHistoryLead), MaxNameBytes: demand.MaxImportNameBytes, ObserveRow: report.observeRow,
	}
}

// importHistory validates the whole body before it imports any row.
func (e demandEndpoints) importHistory(request *http.Request) (any, error) {
	spool, err := os.CreateTemp("", "sunkv-import-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file for the import: %w", err)
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return nil, fmt.Errorf("unlink the temporary file of the import: %w", err)
	}
	size, err := e.spoolBody(spool, http.MaxBytesReader(nil, request.Body, maxImportBytes))
	if err != nil {
		return nil, err
	}
	report := newImportReport(e.clock.Now().Add(-forecast.HistoryDuration))
	constraints := e.createConstraints(report)
	for _, err := range demandcsv.ReadRowsWith(io.NewSectionReader(spool, 0, size), constraints) {
		if err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: %v", err)
		}
	}
	var total demand.ImportResult
	constraints.ObserveRow = nil
	err = e.distributeHistory(request.Context(), demandcsv.ReadRowsWith(io.NewSectionReader(spool, 0, size), constraints), &total)
	if err := convertImportResult(total, report.result.RowCount, err); err != nil {
		return nil, err
	}
	return e.completeReport(request.Context(), report), nil
}

// spoolBody stops at the disk reserve, because spool can be on the data directory's file system.
func (e demandEndpoints) spoolBody(spool io.Writer, body io.Reader) (sizeBytes int64, err error) {
	for {
		copiedBytes, err := io.CopyN(spool, body, spoolStepBytes)
		switch sizeBytes += copiedBytes; {
		case errors.Is(err, io.EOF):
			return sizeBytes, nil
		case err != nil:
			return 0, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: receive the body: %v", err)
		case e.isDiskLow():
			return 0, adminapi.Errorf(http.StatusConflict, "nothing was imported: the node is below its disk reserve after %d bytes of the body: compress or split the file, or use another node", sizeBytes)
		}
	}
}

func convertImportResult(total demand.ImportResult, rowCount int, err error) error {
	summary := fmt.Sprintf("imported %d of %d rows", total.StoredCount, rowCount)
	if total.RefusedCount > 0 {
		summary += fmt.Sprintf(" and refused %d (%s)", total.RefusedCount, total.Refusal)
	}
	switch {
	case err != nil:
		return adminapi.Errorf(http.StatusServiceUnavailable, "%s; the others are unconfirmed, and the import can safely be repeated: %v", summary, err)
	case total.RefusedCount > 0:
		return adminapi.Errorf(http.StatusConflict, "%s", summary)
	}
	return nil
}

// distributeHistory sends one part after another, which keeps the rows of each model in order.
func (e demandEndpoints) distributeHistory(ctx context.Context, rows iter.Seq2[demandcsv.Row, error], total *demand.ImportResult) error {
	part := demand.NewImport(e.clock.Topology)
	for row, err := range rows {
		if err != nil {
			return err
		}
		part.AddRow(row)
		if part.RowCount() < demand.MaxImportRows {
			continue
		}
		if err := e.distributeImport(ctx, part, total); err != nil {
			return err
		}
		part = demand.NewImport(e.clock.Topology)
	}
	return e.distributeImport(ctx, part, total)
}

// distributeImport sends part, and adds its result to total.
func (e demandEndpoints) distributeImport(ctx context.Context, part *demand.Import, total *demand.ImportResult) error {
	result, err := Await(ctx, e.server, func(done func(demand.ImportResult, error)) {
		e.service.Distribute(part, func(err error) { done(part.Result, err) })
	})
	total.Add(result)
	return err
}
