package admin

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy allows only the dashboard's own files and requests, and no conversion of a string to markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed dashboard/*.html dashboard/*.css dashboard/*.js dashboard/*.svg
var dashboardFiles embed.FS

// AddDashboard adds the dashboard's page at / and its files under /dashboard/.
func AddDashboard(server *Server) {
	serveFile := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := request.PathValue("name")
		if name == "" {
			name = "index.html"
		}
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, dashboardFiles, "dashboard/"+name)
	})
	server.HandleHTTP("GET /{$}", serveFile)
	server.HandleHTTP("GET /dashboard/{name}", serveFile)
}
