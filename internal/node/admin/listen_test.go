package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/pipelistener"
)

// startPipeServer returns a function that sends text on a new connection. The server listens beyond loopback.
func startPipeServer(t *testing.T, isSecured bool, handler http.HandlerFunc) (send func(text string) net.Conn) {
	var credentials *certs.Reloader
	if directory := t.TempDir(); isSecured {
		err := certs.Generate(directory, nil, time.Hour)
		if err == nil {
			credentials, err = certs.NewReloader(filepath.Join(directory, certs.NodeDirectory))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, server := pipelistener.New(), NewServer(goroutinePoster{}, slog.New(slog.DiscardHandler))
	server.HandleHTTP("/", handler)
	go server.Serve(t.Context(), listener, credentials, "db1.example.com:7001")
	return func(text string) net.Conn {
		pipe := listener.Dial()
		t.Cleanup(func() { pipe.Close() })
		connection := pipe
		if isSecured {
			connection = tls.Client(pipe, credentials.PeerClient)
		}
		if _, err := io.WriteString(connection, text); err != nil {
			t.Fatal(err)
		}
		return connection
	}
}

func TestInsecureServerChecksTheHost(t *testing.T) {
	send := startPipeServer(t, false, func(http.ResponseWriter, *http.Request) {})
	for host, expected := range map[string]int{
		"rebound.example:7001": http.StatusForbidden, "db1.example.com.rebound.example": http.StatusForbidden,
		"DB1.example.com:80": http.StatusOK, "192.0.2.1:7001": http.StatusOK, "[2001:db8::1]": http.StatusOK, "localhost": http.StatusOK,
	} {
		response, err := http.ReadResponse(bufio.NewReader(send(fmt.Sprintf("GET / HTTP/1.1\r\nHost: %s\r\n\r\n", host))), nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("Host %s has status %d, expected %d", host, response.StatusCode, expected)
		}
	}
}

func TestConnectionWithoutPasswordIsClosed(t *testing.T) {
	for _, request := range []string{
		"POST /v1/hints HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n",
		"POST /v1/hints HTTP/1.1\r\nHost: a\r\nExpect: other\r\nContent-Length: 100\r\n\r\n",
		"GET /healthz HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n",
		"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n",
		"OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := startPipeServer(t, true, func(_ http.ResponseWriter, request *http.Request) {
				if IsTrusted(request) {
					t.Error("a request without the password is trusted")
				}
			})(request)
			_ = connection.SetReadDeadline(time.Now().Add(readTimeout + time.Second))
			if _, err := io.Copy(io.Discard, connection); err != nil {
				t.Errorf("the connection of %q is still open: %v", request, err)
			}
		})
	}
}

func TestTransferEndsOnlyIfItStalls(t *testing.T) {
	const stepCount = 5
	for name, runStep := range map[string]func(http.ResponseWriter, *http.Request) error{
		"upload": func(_ http.ResponseWriter, request *http.Request) error {
			_, err := request.Body.Read(make([]byte, 1))
			return err
		},
		"download": func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := writer.Write(make([]byte, 1<<20))
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			transferCounts := make(chan int, 1)
			connection := startPipeServer(t, false, func(writer http.ResponseWriter, request *http.Request) {
				count := 0
				for ; runStep(writer, request) == nil; count++ {
				}
				transferCounts <- count
			})(map[string]string{"upload": "POST / HTTP/1.0\r\nContent-Length: 100\r\n\r\n", "download": "GET / HTTP/1.0\r\n\r\n"}[name])
			for range stepCount {
				time.Sleep(stallTimeout - time.Second)
				// The count below reveals an error.
				if name == "upload" {
					_, _ = connection.Write([]byte{0})
				} else {
					_, _ = io.CopyN(io.Discard, connection, 1<<20+1<<10)
				}
			}
			select {
			case count := <-transferCounts:
				if count != stepCount {
					t.Errorf("the %s ended after %d steps, expected %d", name, count, stepCount)
				}
			case <-time.After(2 * stallTimeout):
				t.Errorf("the stalled %s has not ended", name)
			}
		})
	}
}
