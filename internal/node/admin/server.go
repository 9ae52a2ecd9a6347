// Package admin serves a node's HTTP API.
//
// Each group of endpoints is a file with a function that takes the Server and the services that it needs, and calls
// Handle. Package node calls those functions.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/audit"
)

const (
	maxJSONBodyBytes = 1 << 20
	// loopCallTimeout bounds the wait for one operation on the event loop.
	loopCallTimeout = 30 * time.Second
)

// Poster runs functions on a node's event loop. Post is safe for concurrent use.
type Poster interface {
	Post(callback func())
}

// Server routes admin requests.
type Server struct {
	loop   Poster
	logger *slog.Logger
	mux    *http.ServeMux
	audit  *audit.Log
	// isJSONQuery holds the GET patterns of Handle.
	isJSONQuery map[string]bool
}

// NewServer returns a server without endpoints.
func NewServer(loop Poster, logger *slog.Logger) *Server {
	return &Server{loop: loop, logger: logger, mux: http.NewServeMux(), audit: audit.NewLog(logger), isJSONQuery: make(map[string]bool)}
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("X-Frame-Options", "DENY")
	s.mux.ServeHTTP(writer, request)
}

// Handle adds an endpoint with a JSON reply, for an http.ServeMux pattern such as "GET /v1/shard". The handler runs on
// the request's goroutine. An error from adminapi.Errorf sets the status code; any other error gives 500.
// The monitor password suffices for a GET endpoint, so its reply must hold no secret and no stored value.
func (s *Server) Handle(pattern string, handler func(request *http.Request) (reply any, err error)) {
	s.isJSONQuery[pattern] = strings.HasPrefix(pattern, "GET ")
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		reply, err := handler(request)
		if err != nil {
			s.WriteError(writer, request, err)
			return
		}
		if reply == nil {
			reply = struct{}{}
		}
		writeJSON(writer, http.StatusOK, reply)
	})
}

// HandleHTTP adds an endpoint that writes its own reply, such as a stream or a page.
func (s *Server) HandleHTTP(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// WriteError replies with err as Handle does.
func (s *Server) WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	statusCode := http.StatusInternalServerError
	if reply, ok := errors.AsType[*adminapi.Error](err); ok {
		statusCode = reply.StatusCode
	} else {
		s.logger.Warn("admin request failed", "method", request.Method, "path", request.URL.Path, "error", err)
	}
	writeJSON(writer, statusCode, adminapi.Error{Message: err.Error()})
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	encoded, err := json.Marshal(body)
	if err != nil {
		statusCode = http.StatusInternalServerError
		encoded, _ = json.Marshal(adminapi.Error{Message: "encode the reply: " + err.Error()})
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(append(encoded, '\n')) // A failure means that the client has disconnected.
}

// DecodeJSON reads a request's JSON body into target. Unknown fields and bodies over 1 MiB give status 400.
func DecodeJSON(request *http.Request, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxJSONBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return adminapi.Errorf(http.StatusBadRequest, "invalid JSON body for %s: %v", request.URL.Path, err)
	}
	recordBody(request, target)
	return nil
}

// Call runs function on the event loop and returns its result.
func Call[T any](ctx context.Context, server *Server, function func() T) (T, error) {
	return Await(ctx, server, func(done func(T, error)) { done(function(), nil) })
}

// Await runs start on the event loop, and waits until done is called, ctx ends or 30 s have passed. In the last two
// cases the status is 504 and the operation may still take effect. done never blocks, and only its first call counts.
func Await[T any](ctx context.Context, server *Server, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	server.loop.Post(func() {
		start(func(value T, err error) {
			select {
			case outcomes <- outcome{value, err}:
			default:
			}
		})
	})
	ctx, cancel := context.WithTimeout(ctx, loopCallTimeout)
	defer cancel()
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, adminapi.Errorf(http.StatusGatewayTimeout, "the operation did not finish, and may still take effect: %v", ctx.Err())
	}
}
