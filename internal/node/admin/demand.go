package admin

import (
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/topology"
)

const (
	// maxImportBytes limits the body of one import, which is spooled to a temporary file.
	maxImportBytes = 16 << 30
	// maxHistoryLead is how far in the future a row of history may start, which allows for a wrong clock.
	maxHistoryLead = time.Hour
)

// importFormat describes one kind of imported row.
type importFormat[Row any] struct {
	read func(io.Reader, demandcsv.Constraints) iter.Seq2[Row, error]
	add  func(*demand.Import, Row)
}

// AddDemandEndpoints adds POST /v1/demand and POST /v1/hints, whose bodies are plain or gzipped CSV.
func AddDemandEndpoints(server *Server, service *demand.Service, clock topology.Clock) {
	rows := importFormat[demandcsv.Row]{demandcsv.ReadRowsWith, (*demand.Import).AddRow}
	hints := importFormat[demandcsv.Hint]{demandcsv.ReadHintsWith, (*demand.Import).AddHint}
	server.Handle("POST /v1/demand", func(request *http.Request) (any, error) { return rows.serve(server, service, clock, request) })
	server.Handle("POST /v1/hints", func(request *http.Request) (any, error) { return hints.serve(server, service, clock, request) })
}

// serve validates the whole body before it imports any row.
func (f importFormat[Row]) serve(server *Server, service *demand.Service, clock topology.Clock, request *http.Request) (any, error) {
	clusterView := clock.Topology
	if len(clusterView.Regions()) == 0 {
		return nil, adminapi.Errorf(http.StatusServiceUnavailable, "the node has not joined a cluster yet")
	}
	if request.ContentLength > maxImportBytes {
		return nil, adminapi.Errorf(http.StatusRequestEntityTooLarge, "the body has %d bytes: expected at most %d", request.ContentLength, maxImportBytes)
	}
	spool, err := os.CreateTemp("", "sunkv-import-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file for the import: %w", err)
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return nil, fmt.Errorf("unlink the temporary file of the import: %w", err)
	}
	size, err := io.Copy(spool, http.MaxBytesReader(nil, request.Body, maxImportBytes))
	if err != nil {
		return nil, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: receive the body: %v", err)
	}
	constraints := demandcsv.Constraints{Regions: clusterView.Regions(), LatestStart: clock.Now().Add(maxHistoryLead), MaxNameBytes: demand.MaxImportNameBytes}
	rowCount := 0
	for _, err := range f.read(io.NewSectionReader(spool, 0, size), constraints) {
		if rowCount++; err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: %v", err)
		}
	}
	var total demand.ImportResult
	err = f.distribute(f.read(io.NewSectionReader(spool, 0, size), constraints), clusterView, func(rows *demand.Import) error {
		result, err := Await(request.Context(), server, func(done func(demand.ImportResult, error)) {
			service.Distribute(rows, func(err error) { done(rows.Result, err) })
		})
		total.Add(result)
		return err
	})
	summary := fmt.Sprintf("imported %d of %d rows", total.StoredCount, rowCount)
	if total.RefusedCount > 0 {
		summary += fmt.Sprintf(" and refused %d (%s)", total.RefusedCount, total.Refusal)
	}
	switch {
	case err != nil:
		return nil, adminapi.Errorf(http.StatusServiceUnavailable, "%s; the others are unconfirmed, and the import can safely be repeated: %v", summary, err)
	case total.RefusedCount > 0:
		return nil, adminapi.Errorf(http.StatusConflict, "%s", summary)
	}
	return adminapi.Imported{RowCount: rowCount}, nil
}

// distribute sends one part after another, which keeps the rows of each model in order.
func (f importFormat[Row]) distribute(rows iter.Seq2[Row, error], clusterView topology.Topology, send func(*demand.Import) error) error {
	part := demand.NewImport(clusterView)
	for row, err := range rows {
		if err != nil {
			return err
		}
		if f.add(part, row); part.RowCount() < demand.MaxImportRows {
			continue
		}
		if err := send(part); err != nil {
			return err
		}
		part = demand.NewImport(clusterView)
	}
	return send(part)
}
