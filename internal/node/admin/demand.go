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
	for _, err := range f.read(io.NewSectionReader(spool, 0, size), constraints) {
		if err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: %v", err)
		}
	}
	rowCount, err := f.distribute(f.read(io.NewSectionReader(spool, 0, size), constraints), clusterView, func(rows *demand.Import) error {
		_, err := Await(request.Context(), server, func(done func(any, error)) { service.Distribute(rows, func(err error) { done(nil, err) }) })
		return err
	})
	if err != nil {
		return nil, adminapi.Errorf(http.StatusServiceUnavailable, "the import stopped after %d rows, and can safely be repeated: %v", rowCount, err)
	}
	return adminapi.Imported{RowCount: rowCount}, nil
}

// distribute sends one part after another, which keeps the rows of each model in order.
func (f importFormat[Row]) distribute(rows iter.Seq2[Row, error], clusterView topology.Topology, send func(*demand.Import) error) (rowCount int, err error) {
	part := demand.NewImport(clusterView)
	for row, err := range rows {
		if err != nil {
			return rowCount, err
		}
		if f.add(part, row); part.RowCount() < demand.MaxImportRows {
			continue
		}
		if err := send(part); err != nil {
			return rowCount, err
		}
		rowCount, part = rowCount+part.RowCount(), demand.NewImport(clusterView)
	}
	if err := send(part); err != nil {
		return rowCount, err
	}
	return rowCount + part.RowCount(), nil
}
