package admin

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backupjob"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
)

// maxTransferCount bounds a node's concurrent backups, restores and recoveries, each of which buffers some tens of MiB at most.
const maxTransferCount = 64

// suspensionTimeout is how long a forced drop waits for the suspension of retention.
const suspensionTimeout = 2 * time.Second

type lifecycleEndpoints struct {
	server     *Server
	service    *lifecycle.Service
	backupJobs *backupjob.Service
	// transfers holds one element for each running transfer.
	transfers chan struct{}
}

// AddLifecycleEndpoints adds the endpoints that list, create, restrict, drop, recover, back up and restore shards.
func AddLifecycleEndpoints(server *Server, service *lifecycle.Service, backupJobs *backupjob.Service) {
	e := lifecycleEndpoints{server: server, service: service, backupJobs: backupJobs, transfers: make(chan struct{}, maxTransferCount)}
	e.handleOperation("GET /v1/shards", listShards)
	e.handleOperation("GET /v1/shards/held", func(operator *lifecycle.Operator, _ *http.Request) (any, error) { return operator.ListHeldNames() })
	e.handleOperation("GET /v1/shard/copies", func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		return operator.ListCopies(request.URL.Query().Get("name"))
	})
	e.handleOperation("GET /v1/shard/recovery", func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		return operator.PlanRecovery(request.URL.Query().Get("name"), request.URL.Query().Get("archive"))
	})
	e.handleOperation("POST /v1/shard/create", decodeBody(func(operator *lifecycle.Operator, body adminapi.Residency) (any, error) {
		return nil, operator.Create(body)
	}))
	e.handleOperation("POST /v1/shard/restrict", decodeBody(func(operator *lifecycle.Operator, body adminapi.Residency) (any, error) {
		return nil, operator.Restrict(body)
	}))
	e.handleOperation("POST /v1/shard/drop", decodeBody(func(operator *lifecycle.Operator, body adminapi.Drop) (any, error) {
		if body.IsForced {
			// A running backup can end as soon as the shard is gone, so this comes first.
			backupJobs.RecordLoss("a shard was dropped with --force", suspensionTimeout)
		}
		return operator.Drop(body)
	}))
	e.handleOperation("POST /v1/shard/delete-archive", decodeBody((*lifecycle.Operator).DeleteArchive))
	e.handleOperation("POST /v1/shard/recover", e.limitTransfers(decodeBody((*lifecycle.Operator).Recover)))
	e.handleOperation("POST /v1/shard/recover-if-lost", e.limitTransfers(decodeBody((*lifecycle.Operator).RecoverIfLost)))
	e.handleOperation("GET /v1/recovery", func(operator *lifecycle.Operator, _ *http.Request) (any, error) {
		plan, err := operator.PlanClusterRecovery()
		plan.Catalog.Backups = backupjob.DescribeLostLedger(operator, plan.Catalog)
		return plan, err
	})
	e.handleOperation("GET /v1/catalog/recovery", func(operator *lifecycle.Operator, _ *http.Request) (any, error) {
		plan, err := operator.PlanCatalogRecovery()
		plan.Backups = backupjob.DescribeLostLedger(operator, plan)
		return plan, err
	})
	e.handleOperation("POST /v1/catalog/recover", func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		return decodeBody(func(operator *lifecycle.Operator, body adminapi.RecoverCatalog) (adminapi.CatalogPlan, error) {
			return operator.RecoverCatalogWithBackups(body, backupJobs.NewSavedNameLister(request.Context()))
		})(operator, request)
	})
	e.handleOperation("POST /v1/restore/reserve", decodeBody((*lifecycle.Operator).ApplyReservation))
	e.handleOperation("POST /v1/restore/cancel", e.limitTransfers(decodeBody(cancelRestores)))
	e.handleOperation("POST /v1/restore/batch", e.limitTransfers(restoreBatch))
	e.handleOperation("POST /v1/restore", e.limitTransfers(restoreShard))
	server.HandleHTTP("GET /v1/backup", http.HandlerFunc(e.streamBackup))
}

type operationHandler func(*lifecycle.Operator, *http.Request) (any, error)

func (e lifecycleEndpoints) runOperation(run operationHandler, request *http.Request) (any, error) {
	operator := e.service.NewOperator(operation.NewContextRunner(request.Context(), e.server.loop))
	operator.SetSavedStateFinder(e.backupJobs.NewSavedStateFinder(request.Context()))
	reply, err := run(operator, request)
	return reply, convertLifecycleError(err)
}

func (e lifecycleEndpoints) handleOperation(pattern string, run operationHandler) {
	e.server.Handle(pattern, func(request *http.Request) (any, error) { return e.runOperation(run, request) })
}

func decodeBody[Body, Reply any](run func(*lifecycle.Operator, Body) (Reply, error)) operationHandler {
	return func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		var body Body
		if err := DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		return run(operator, body)
	}
}

func (e lifecycleEndpoints) limitTransfers(run operationHandler) operationHandler {
	return func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		select {
		case e.transfers <- struct{}{}:
			defer func() { <-e.transfers }()
			return run(operator, request)
		default:
			return nil, adminapi.Errorf(http.StatusServiceUnavailable, "this node runs its limit of %d backups and restores", maxTransferCount)
		}
	}
}

func convertLifecycleError(err error) error {
	statusCode := http.StatusServiceUnavailable
	switch _, hasStatus := errors.AsType[*adminapi.Error](err); {
	case err == nil || hasStatus:
		return err
	case errors.Is(err, operation.ErrInvalid), errors.Is(err, backupfile.ErrDamaged), errors.Is(err, backupfile.ErrAborted):
		statusCode = http.StatusBadRequest
	case errors.Is(err, operation.ErrNotFound):
		statusCode = http.StatusNotFound
	case errors.Is(err, operation.ErrConflict):
		statusCode = http.StatusConflict
	}
	return adminapi.Errorf(statusCode, "%v", err)
}

func listShards(operator *lifecycle.Operator, request *http.Request) (any, error) {
	var cursor catalog.Cursor
	if text := request.URL.Query().Get("cursor"); text != "" {
		if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || json.Unmarshal(encoded, &cursor) != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "cursor is %.200q: expected the next_cursor of a page", text)
		}
	}
	listPage := operator.List
	if request.URL.Query().Get("verify") == "true" {
		listPage = operator.ListVerified
	}
	configs, next, err := listPage(cursor)
	if err != nil {
		return nil, err
	}
	page := adminapi.ShardPage{Shards: []adminapi.ListedShard{}}
	for _, config := range configs {
		page.Shards = append(page.Shards, adminapi.ListedShard{Name: string(config.Name), ID: config.ShardID().FormatHex(), IsReserved: config.Id == 0})
	}
	if next == nil {
		return page, nil
	}
	encoded, err := json.Marshal(next)
	page.NextCursor = base64.RawURLEncoding.EncodeToString(encoded)
	return page, err
}

// streamBackup replies with a backup of one shard. A failure after the status line is reported within the stream.
func (e lifecycleEndpoints) streamBackup(writer http.ResponseWriter, request *http.Request) {
	_, err := e.runOperation(e.limitTransfers(func(operator *lifecycle.Operator, request *http.Request) (any, error) {
		open := operator.Backup
		if archiveID := request.URL.Query().Get("archive"); archiveID != "" || request.URL.Query().Get("salvage") == "true" {
			open = func(name string) (*backup.Download, error) { return operator.SalvageArchive(name, archiveID) }
		}
		download, err := open(request.URL.Query().Get("name"))
		if err == nil {
			defer download.Close()
			writer.Header().Set("Content-Type", "application/octet-stream")
			writeBackup(writer, download)
		}
		return nil, err
	}), request)
	if err != nil {
		e.server.WriteError(writer, request, err)
	}
}

// writeBackup ignores a failure of output, which means that the client has disconnected.
func writeBackup(output io.Writer, source backupfile.Source) {
	stream := backupfile.NewWriter(output)
	if err := stream.WriteShard(source); err != nil {
		_ = stream.WriteFailure(err)
	} else {
		_ = stream.WriteTrailer()
	}
}
