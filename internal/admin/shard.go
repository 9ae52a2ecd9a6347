package admin

import (
	"errors"
	"net/http"

	"sunkv/internal/admin/api"
	"sunkv/internal/demand"
	"sunkv/internal/placement"
)

// AddShardEndpoints adds GET /v1/shard, POST /v1/shard/pin and POST /v1/shard/unpin.
func AddShardEndpoints(server *Server, service *placement.Service) {
	server.Handle("GET /v1/shard", func(request *http.Request) (any, error) {
		name := request.URL.Query().Get("name")
		if name == "" {
			return nil, api.Errorf(http.StatusBadRequest, "the parameter name is missing: expected a shard name")
		}
		return Await(request.Context(), server, func(done func(api.Shard, error)) {
			service.DescribeShard(name, func(description api.Shard, err error) { done(description, convertShardError(err)) })
		})
	})
	handlePin := func(pattern string, convert func(api.Pin) *placement.Pin) {
		server.Handle(pattern, func(request *http.Request) (any, error) {
			var body api.Pin
			if err := DecodeJSON(request, &body); err != nil {
				return nil, err
			}
			if body.Name == "" {
				return nil, api.Errorf(http.StatusBadRequest, "the field name is missing: expected a shard name")
			}
			return Await(request.Context(), server, func(done func(any, error)) {
				service.SetPin(body.Name, convert(body), func(err error) { done(nil, convertShardError(err)) })
			})
		})
	}
	handlePin("POST /v1/shard/pin", func(body api.Pin) *placement.Pin {
		return &placement.Pin{LeaderRegion: body.Leader, ReaderRegions: body.Readers}
	})
	handlePin("POST /v1/shard/unpin", func(api.Pin) *placement.Pin { return nil })
}

func convertShardError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, demand.ErrNoShard):
		return api.Errorf(http.StatusNotFound, "%v", err)
	case errors.Is(err, placement.ErrInvalidCommand):
		return api.Errorf(http.StatusBadRequest, "%v", err)
	}
	return api.Errorf(http.StatusServiceUnavailable, "%v", err)
}
