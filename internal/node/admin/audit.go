package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
)

// isReadOnly reports whether request changes nothing, and returns neither users' data nor the process's memory.
func (s *Server) isReadOnly(request *http.Request) bool {
	_, pattern := s.mux.Handler(request)
	isPage := pattern == "GET /{$}" || pattern == "GET /metrics" || strings.HasPrefix(pattern, "GET /dashboard/")
	return isPage || s.isJSONQuery[pattern] || pattern == "" && request.Method == http.MethodGet
}

// actionKey holds the *action of a request in its context.
type actionKey struct{}

// action collects the outcome of an audited request.
type action struct {
	http.ResponseWriter
	statusCode int
	body       string
}

func (a *action) WriteHeader(statusCode int) {
	a.statusCode = statusCode
	a.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap serves http.ResponseController.
func (a *action) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// recordActions writes audit records at the start and at the end of each request that is not read-only.
func (s *Server) recordActions(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isReadOnly(request) {
			next.ServeHTTP(writer, request)
			return
		}
		recorded := &action{ResponseWriter: writer, statusCode: http.StatusOK}
		s.audit.RecordAction("admin_started", describeRequest(request)...)
		defer func() {
			s.audit.RecordAction("admin_ended", append(describeRequest(request), "body", recorded.body, "status", recorded.statusCode)...)
		}()
		next.ServeHTTP(recorded, request.WithContext(context.WithValue(request.Context(), actionKey{}, recorded)))
	})
}

func describeRequest(request *http.Request) []any {
	user, _, _ := request.BasicAuth()
	return []any{"port", "admin", "user", fmt.Sprintf("%.128s", user), "address", request.RemoteAddr, "request", redactSecrets(request.Method + " " + request.URL.RequestURI())}
}

// recordBody adds the decoded body of request to its audit record, if it has one.
func recordBody(request *http.Request, body any) {
	if recorded, isAudited := request.Context().Value(actionKey{}).(*action); isAudited {
		encoded, _ := json.Marshal(body) // It was decoded from JSON.
		recorded.body = redactSecrets(string(encoded))
	}
}

const secretName = `\w*(?:secret|password|passphrase|key|token)\w*`

// secretPattern matches the value of a JSON field or query parameter with a secretName, and the credentials in a URL.
var secretPattern = regexp.MustCompile(`(?i)("` + secretName + `":")(?:[^"\\]|\\.)*|((?:[?&]|\\u0026)` + secretName + `=)[^&"]*|(://)[^"@]*@`)

// encodedQueryPattern matches the query of a URL if it has percent-encoding, which can hide a secret from secretPattern.
var encodedQueryPattern = regexp.MustCompile(`(://[^"?]*\?)(?:[^"\\%]|\\.)*%(?:[^"\\]|\\.)*`)

func redactSecrets(text string) string {
	text = encodedQueryPattern.ReplaceAllString(text, "$1(redacted)")
	return fmt.Sprintf("%.1024s", secretPattern.ReplaceAllString(text, "$1$2$3(redacted)"))
}
