package server_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/respclient"
)

// holdingConn collects its output while held is not nil.
type holdingConn struct {
	net.Conn
	held *bytes.Buffer
}

func (c *holdingConn) Write(data []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(data)
	}
	return c.Conn.Write(data)
}

// startSecuredServer returns a function that opens a TLS connection, and also returns the connection below that.
func startSecuredServer(t *testing.T) (dial func() (*respclient.Conn, *holdingConn)) {
	directory := filepath.Join(t.TempDir(), "certs")
	generateErr := certs.Generate(directory, []string{"127.0.0.1"}, 365*24*time.Hour)
	node, nodeErr := certs.LoadNode(filepath.Join(directory, certs.NodeDirectory))
	caller, err := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
	if generateErr != nil || nodeErr != nil || err != nil {
		t.Fatal(generateErr, nodeErr, err)
	}
	address := servertest.StartServer(t, server.Config{TLS: node.Server}).Address
	caller.TLS.ServerName = "127.0.0.1"
	return func() (*respclient.Conn, *holdingConn) {
		dialed, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { dialed.Close() })
		_ = dialed.SetDeadline(time.Now().Add(time.Minute))
		plain := &holdingConn{Conn: dialed}
		secured := respclient.NewConn(tls.Client(plain, caller.TLS))
		_, _ = secured.Write(resp.AppendStrings(nil, "ECHO", "first"))
		expectEcho(t, secured, "first")
		return secured, plain
	}
}

func expectEcho(t *testing.T, client *respclient.Conn, expected string) {
	t.Helper()
	if reply, err := client.Receive(); err != nil || string(reply[0].Text) != expected {
		t.Fatalf("the reply is %v with the error %v, expected %q", reply, err, expected)
	}
}

func TestIdleConnectionsHaveNoGoroutines(t *testing.T) {
	const connectionCount = 200
	dial, initialCount := startSecuredServer(t), runtime.NumGoroutine()
	var clients []*respclient.Conn
	for range connectionCount {
		client, _ := dial()
		clients = append(clients, client)
	}
	testwait.Until(t, "most connections have no goroutine", func() bool { return runtime.NumGoroutine() < initialCount+connectionCount/2 })
	for _, client := range clients {
		_, _ = client.Write(resp.AppendStrings(nil, "ECHO", "resumed"))
		expectEcho(t, client, "resumed")
	}
}

func TestSuspensionKeepsBufferedAndPartialTLSRecords(t *testing.T) {
	const recordCount = 3
	client, plain := startSecuredServer(t)()
	for delayedBytes := 1; delayedBytes < 40; delayedBytes++ {
		plain.held = new(bytes.Buffer)
		for index := range recordCount {
			_, _ = client.Write(resp.AppendStrings(nil, "ECHO", strconv.Itoa(index)))
		}
		_, _ = plain.Conn.Write(plain.held.Next(plain.held.Len() - delayedBytes))
		for index := range recordCount - 1 {
			expectEcho(t, client, strconv.Itoa(index))
		}
		_, _ = plain.held.WriteTo(plain.Conn)
		expectEcho(t, client, strconv.Itoa(recordCount-1))
	}
}
