package clients_test

import (
	"crypto/tls"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestHAProxyKeepsSessionsOfPausedSecuredNodeBeyondTheDeadline(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "haproxy", "-v")
	var checkCount atomic.Int64
	var isPaused atomic.Bool
	admin := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { checkCount.Add(1) }))
	admin.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if isPaused.Load() {
			<-t.Context().Done()
		}
		return nil, t.Context().Err()
	}}
	admin.StartTLS()
	t.Cleanup(admin.Close)
	authorityPath := filepath.Join(t.TempDir(), "ca.crt")
	if err := os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: admin.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	node := devcluster.Node{Name: "tokyo-1", ClientAddress: servertest.StartServer(t, server.Config{}).Address, AdminAddress: admin.Listener.Addr().String()}
	address := startHAProxy(t, []devcluster.Node{node}, authorityPath)
	testwait.Until(t, "three checks have passed", func() bool { return checkCount.Load() >= 3 })
	client := resptest.Dial(t, address)
	client.Expect("PING", "+PONG")
	start := time.Now()
	isPaused.Store(true)
	if _, err := client.TryReceive(); os.IsTimeout(err) || time.Since(start) <= server.DefaultDeadline {
		t.Errorf("the session ended after %v with %v, expected a close after more than %v", time.Since(start), err, server.DefaultDeadline)
	}
}

func TestReloadedHAProxyEndsOnlyTheSessionsOfASilentNode(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "haproxy", "-v")
	var requestCount atomic.Int64
	var isPaused atomic.Bool
	// An HTTP server stands for both ports of the node. It answers the script's PING with an error.
	fakeNode := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/session" {
			_ = http.NewResponseController(writer).Flush()
			<-t.Context().Done()
		}
	}))
	fakeNode.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			if requestCount.Add(1); isPaused.Load() {
				<-t.Context().Done()
			}
		}
	}
	fakeNode.Start()
	t.Cleanup(fakeNode.Close)
	nodeAddress := fakeNode.Listener.Addr().String()
	address, balancer := startHAProxyProcess(t, []devcluster.Node{{Name: "tokyo-1", ClientAddress: nodeAddress, AdminAddress: nodeAddress}}, "")
	session, err := (&http.Client{Transport: new(http.Transport), Timeout: time.Minute}).Get("http://" + address + "/session")
	if err != nil {
		t.Fatal(err)
	}
	defer session.Body.Close()
	// A reload sends this signal to the old process.
	if err := balancer.Signal(syscall.SIGUSR1); err != nil {
		t.Fatal(err)
	}
	initialCount := requestCount.Load()
	testwait.Until(t, "the old process has probed the node four times", func() bool { return requestCount.Load() >= initialCount+4 })
	start := time.Now()
	isPaused.Store(true)
	if _, err := io.ReadAll(session.Body); os.IsTimeout(err) || time.Since(start) <= server.DefaultDeadline {
		t.Errorf("the session ended after %v with %v, expected a close after more than %v", time.Since(start), err, server.DefaultDeadline)
	}
}
