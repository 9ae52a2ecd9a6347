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
	"net/url"
	"slices"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
)

const (
	// readTimeout bounds the header of a request, and also its body unless it is trusted.
	readTimeout    = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 64 << 10
)

// untrustedKey marks the context of a health probe without the admin password.
type untrustedKey struct{}

// IsTrusted reports whether the sender of request may see the names of shards.
func IsTrusted(request *http.Request) bool { return request.Context().Value(untrustedKey{}) == nil }

// Serve answers the requests of listener until ctx ends. With credentials, it requires TLS and the admin password.
// With nil, anyone who can connect is trusted, except web pages of other origins. ownAddresses have the host names
// that belong to this node.
func (s *Server) Serve(ctx context.Context, listener net.Listener, credentials *certs.Reloader, ownAddresses ...string) {
	protection := http.NewCrossOriginProtection()
	protection.SetDenyHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.audit.RecordRefusal("admin_denied", describeRequest(request)...)
		s.WriteError(writer, request, adminapi.Errorf(http.StatusForbidden, "the request comes from a web page of another origin"))
	}))
	handler := protection.Handler(s.recordActions(s))
	if credentials != nil {
		listener, handler = tls.NewListener(listener, credentials.Server), s.requirePassword(credentials, handler)
	} else {
		handler = s.requireOwnHost(ownAddresses, limitStalls(handler))
	}
	server := &http.Server{
		Handler: handler, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes, DisableGeneralOptionsHandler: true,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		s.logger.Error("admin server stopped", "error", err)
	}
}

// requirePassword checks HTTP basic authentication with any user name. Health probes need none.
func (s *Server) requirePassword(credentials *certs.Reloader, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, password, hasPassword := request.BasicAuth()
		isMonitor := matchPassword(credentials.Current().MonitorPassword, password)
		if matchPassword(credentials.Current().AdminPassword, password) || isMonitor && s.isReadOnly(request) {
			limitStalls(next).ServeHTTP(writer, request)
			return
		}
		// The number of connections is limited, so only a trusted caller may keep one.
		writer.Header().Set("Connection", "close")
		if isMonitor {
			s.audit.RecordRefusal("admin_denied", describeRequest(request)...)
			s.WriteError(writer, request, adminapi.Errorf(http.StatusForbidden, "the monitor password is read-only: this request needs the admin password"))
			return
		} else if hasPassword {
			s.audit.RecordRefusal("login_failed", describeRequest(request)...)
		}
		if !slices.Contains([]string{"/healthz", "/readyz", "/readyz/serving", "/readyz/stop"}, request.URL.Path) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="sunkv"`)
			s.WriteError(writer, request, adminapi.Errorf(http.StatusUnauthorized, "the admin password is missing or wrong"))
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), untrustedKey{}, true)))
	})
}

// matchPassword takes a time that does not depend on expected. An empty password never matches.
func matchPassword(expected, received string) bool {
	expectedHash, receivedHash := sha256.Sum256([]byte(expected)), sha256.Sum256([]byte(received))
	return subtle.ConstantTimeCompare(expectedHash[:], receivedHash[:]) == 1 && received != ""
}

// requireOwnHost prevents DNS rebinding, in which a web page reaches this node under the page's own host name.
func (s *Server) requireOwnHost(ownAddresses []string, next http.Handler) http.Handler {
	ownHosts := []string{"localhost"}
	for _, address := range ownAddresses {
		if host := extractHost(address); isHostName(host) && !slices.Contains(ownHosts, host) {
			ownHosts = append(ownHosts, host)
		}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := extractHost(request.Host); isHostName(host) && !slices.Contains(ownHosts, host) {
			s.WriteError(writer, request, adminapi.Errorf(http.StatusForbidden,
				"the Host header is %.200q: without --certs-dir, expected an IP address or one of %q", request.Host, ownHosts))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func isHostName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// extractHost returns the host of address (HOST or HOST:PORT) in lower case.
func extractHost(address string) string {
	return strings.ToLower((&url.URL{Host: address}).Hostname())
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
