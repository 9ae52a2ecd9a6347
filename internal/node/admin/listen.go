package admin

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 64 << 10
)

// Serve answers the requests of listener until ctx ends. With credentials, it requires TLS and the admin password.
// With nil, anyone who can connect is trusted, except web pages of other origins.
func (s *Server) Serve(ctx context.Context, listener net.Listener, credentials *certs.Node) {
	handler := http.NewCrossOriginProtection().Handler(s)
	if credentials != nil {
		listener, handler = tls.NewListener(listener, credentials.Server), s.requirePassword(credentials.AdminPassword, handler)
	} else if IsLoopback(listener.Addr().String()) {
		handler = s.requireLoopbackHost(handler)
	}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		s.logger.Error("admin server stopped", "error", err)
	}
}

// requirePassword checks HTTP basic authentication with any user name. Health probes need none.
func (s *Server) requirePassword(expected string, next http.Handler) http.Handler {
	expectedHash := sha256.Sum256([]byte(expected))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		hash := sha256.Sum256([]byte(password))
		if subtle.ConstantTimeCompare(hash[:], expectedHash[:]) != 1 && !slices.Contains([]string{"/healthz", "/readyz", "/readyz/serving", "/readyz/stop"}, request.URL.Path) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="sunkv"`)
			s.WriteError(writer, request, adminapi.Errorf(http.StatusUnauthorized, "the admin password is missing or wrong"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// requireLoopbackHost prevents DNS rebinding, in which a web page reaches loopback under its own host name.
func (s *Server) requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !IsLoopback(request.Host) {
			s.WriteError(writer, request, adminapi.Errorf(http.StatusForbidden, "the Host header is %q: expected localhost or a loopback address", request.Host))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// IsLoopback reports whether the host of address (HOST or HOST:PORT) is localhost or a loopback IP address.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}
