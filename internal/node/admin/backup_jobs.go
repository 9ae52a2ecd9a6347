package admin

import (
	"context"
	"net/http"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupjob"
	"sunkv/internal/control/backuprepository"
)

// backupRequestTimeout bounds a request to an object store that does not answer.
const backupRequestTimeout = 25 * time.Second

// AddBackupJobEndpoints adds the endpoints under /v1/backups. Those that contact a store use POST, which needs the admin password.
func AddBackupJobEndpoints(server *Server, service *backupjob.Service) {
	server.Handle("GET /v1/backups/status", func(request *http.Request) (any, error) {
		status, err := service.ReadStatus(request.Context())
		return status, convertLifecycleError(err)
	})
	server.Handle("POST /v1/backups/start", newBackupHandler(service.Start))
	server.Handle("POST /v1/backups/schedule", newBackupHandler(func(ctx context.Context, body adminapi.BackupRequest) (any, error) {
		return nil, service.Schedule(ctx, body)
	}))
	server.Handle("POST /v1/backups/unschedule", newBackupHandler(func(ctx context.Context, _ struct{}) (any, error) { return nil, service.Unschedule(ctx) }))
	server.Handle("POST /v1/backups/cancel", newBackupHandler(func(ctx context.Context, body adminapi.BackupSelection) (any, error) {
		return service.Cancel(ctx, body.JobID)
	}))
	server.Handle("POST /v1/backups/list", newBackupHandler(func(ctx context.Context, body adminapi.BackupSelection) (any, error) {
		return backupjob.ListBackups(ctx, body.Destination)
	}))
}

func newBackupHandler[Body, Reply any](run func(context.Context, Body) (Reply, error)) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		var body Body
		if err := DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), backupRequestTimeout)
		defer cancel()
		reply, err := run(ctx, body)
		if backuprepository.IsUnrecoverable(err) {
			err = adminapi.Errorf(http.StatusBadRequest, "%v", err)
		}
		return reply, convertLifecycleError(err)
	}
}
