package admin

import (
	"errors"
	"net/http"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupjob"
	"sunkv/internal/replication/checksum"
)

// AddCheckEndpoints adds POST and GET /v1/shard/check.
func AddCheckEndpoints(server *Server, service *checksum.Service, backupJobs *backupjob.Service) {
	server.Handle("POST /v1/shard/check", func(request *http.Request) (any, error) {
		var body adminapi.CheckRequest
		if err := DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		if body.Name == "" {
			return nil, adminapi.Errorf(http.StatusBadRequest, "the field name is missing: expected a shard name")
		}
		return Await(request.Context(), server, func(done func(any, error)) {
			service.StartCheck(body, func(err error) {
				if err == nil && body.KeepNode != "" {
					backupJobs.RecordLoss("sunkv shard check --keep may have accepted damaged records", 0)
				}
				done(nil, convertCheckError(err))
			})
		})
	})
	server.Handle("GET /v1/shard/check", func(request *http.Request) (any, error) {
		name := request.URL.Query().Get("name")
		return Await(request.Context(), server, func(done func(adminapi.CheckReport, error)) {
			if report, found := service.FindReport(name); found {
				done(report, nil)
			} else {
				done(report, adminapi.Errorf(http.StatusNotFound, "this node has not been asked to check shard %q since it started", name))
			}
		})
	})
}

func convertCheckError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, checksum.ErrNoShard):
		return adminapi.Errorf(http.StatusNotFound, "%v", err)
	}
	return adminapi.Errorf(http.StatusServiceUnavailable, "%v", err)
}
