package client

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

func TestPoolReplacesAClosedTLSConnectionBeforeARequest(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	nodeAddress, connections := servertest.StartServer(t, server.Config{}).Self().ClientAddress, make(chan net.Conn, 8)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			connections <- accepted
			upstream, err := new(net.Dialer).DialContext(t.Context(), "tcp", nodeAddress)
			if err != nil {
				accepted.Close()
				return
			}
			go func() { _, _ = io.Copy(accepted, upstream) }()
			_, _ = io.Copy(upstream, accepted)
			upstream.Close()
		}
	}()
	pool := newConnectionPool(&Options{AttemptTimeout: time.Minute, TLS: &tls.Config{RootCAs: roots}}, listener.Addr().String(), 1)
	defer func() { _ = pool.close() }()
	for closeCount := range 2 {
		for range 2 {
			ping := redis.NewStatusCmd(t.Context(), "ping")
			pool.sendRequest(t.Context(), newRequest(ping), "")
			if ping.Err() != nil || len(connections) != 1 {
				t.Fatalf("PING after %d closes got %v with %d connections, expected no error with 1", closeCount, ping.Err(), len(connections))
			}
		}
		(<-connections).Close()
		// The kernel can defer the delivery of the FIN.
		time.Sleep(100 * time.Millisecond)
	}
}
