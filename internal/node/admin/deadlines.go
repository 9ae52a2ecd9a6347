package admin

import (
	"io"
	"net/http"
	"time"
)

// stallTimeout bounds each read of a trusted request's body, and each write of its reply.
const stallTimeout = 2 * time.Minute

// limitStalls replaces readTimeout by stallTimeout, so that a transfer may take any time while it makes progress.
// Setting a deadline fails only on a closed connection, which the next read or write reports.
func limitStalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller, limited := http.NewResponseController(writer), *request
		if request.Body != http.NoBody {
			limited.Body = &deadlineBody{ReadCloser: request.Body, controller: controller}
		}
		next.ServeHTTP(deadlineWriter{writer, controller}, &limited)
	})
}

type deadlineBody struct {
	io.ReadCloser
	controller *http.ResponseController
	// err is the last error. After the end of the body, a deadline would cancel the request's context.
	err error
}

func (b *deadlineBody) Read(buffer []byte) (byteCount int, err error) {
	if b.err == nil {
		_ = b.controller.SetReadDeadline(time.Now().Add(stallTimeout))
		byteCount, b.err = b.ReadCloser.Read(buffer)
	}
	return byteCount, b.err
}

type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = w.controller.SetWriteDeadline(time.Now().Add(stallTimeout))
	return w.ResponseWriter.Write(data)
}
