package clients_test

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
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
