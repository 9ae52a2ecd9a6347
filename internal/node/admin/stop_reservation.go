package admin

import (
	"net/http"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/stopreservation"
)

// AddStopReservationEndpoints adds the endpoints that reserve nodes for a stop, and release them.
func AddStopReservationEndpoints(server *Server, service *stopreservation.Service) {
	handle := func(pattern string, start func(adminapi.StopRequest, func(any, error))) {
		server.Handle(pattern, func(request *http.Request) (any, error) {
			var body adminapi.StopRequest
			if err := DecodeJSON(request, &body); err != nil {
				return nil, err
			}
			reply, err := Await(request.Context(), server, func(done func(any, error)) { start(body, done) })
			return reply, convertLifecycleError(err)
		})
	}
	handle("POST /v1/node/reserve", func(body adminapi.StopRequest, done func(any, error)) {
		service.Reserve(body, func(reservation adminapi.StopReservation, err error) { done(reservation, err) })
	})
	handle("POST /v1/node/release", func(body adminapi.StopRequest, done func(any, error)) {
		service.Release(body, func(err error) { done(nil, err) })
	})
}
