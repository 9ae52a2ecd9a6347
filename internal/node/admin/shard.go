package admin

import (
	"errors"
	"net/http"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/controller"
	"sunkv/internal/placement/demand"
)

// AddShardEndpoints adds GET /v1/shard, POST /v1/shard/pin and POST /v1/shard/unpin.
func AddShardEndpoints(server *Server, service *controller.Service) {
	server.Handle("GET /v1/shard", func(request *http.Request) (any, error) {
		name := request.URL.Query().Get("name")
		if name == "" {
			return nil, adminapi.Errorf(http.StatusBadRequest, "the parameter name is missing: expected a shard name")
		}
		return Await(request.Context(), server, func(done func(adminapi.Shard, error)) {
			service.DescribeShard(name, func(description adminapi.Shard, err error) { done(description, convertShardError(err)) })
		})
	})
	handlePin := func(pattern string, convert func(adminapi.Pin) *controller.Pin) {
		server.Handle(pattern, func(request *http.Request) (any, error) {
			var body adminapi.Pin
			if err := DecodeJSON(request, &body); err != nil {
				return nil, err
			}
			if body.Name == "" {
				return nil, adminapi.Errorf(http.StatusBadRequest, "the field name is missing: expected a shard name")
			}
			return Await(request.Context(), server, func(done func(any, error)) {
				service.SetPin(body.Name, convert(body), func(err error) { done(nil, convertShardError(err)) })
			})
		})
	}
	handlePin("POST /v1/shard/pin", func(body adminapi.Pin) *controller.Pin {
		return &controller.Pin{LeaderRegion: body.Leader, ReaderRegions: body.Readers}
	})
	handlePin("POST /v1/shard/unpin", func(adminapi.Pin) *controller.Pin { return nil })
}

func convertShardError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, demand.ErrNoShard):
		return adminapi.Errorf(http.StatusNotFound, "%v", err)
	case errors.Is(err, controller.ErrInvalidCommand):
		return adminapi.Errorf(http.StatusBadRequest, "%v", err)
	}
	return adminapi.Errorf(http.StatusServiceUnavailable, "%v", err)
}
