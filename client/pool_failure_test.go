package client

import (
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func TestConnectionFailureClosesIdleConnections(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			accepted.Close()
		}
	}()
	pool := newConnectionPool(&Options{AttemptTimeout: time.Minute}, listener.Addr().String(), 3)
	defer func() { _ = pool.close() }()
	for _, connection := range []*redis.Client{pool.takeConnection(), pool.takeConnection(), pool.takeConnection()} {
		pool.releaseConnection(connection, true)
	}
	pool.sendRequest(t.Context(), &request{commands: []redis.Cmder{redis.NewStringCmd(t.Context(), "get", "k")}}, "")
	if len(pool.idle) != 0 || len(pool.open) != 0 {
		t.Errorf("the pool has %d idle and %d open connections after the node closed one, expected none", len(pool.idle), len(pool.open))
	}
}
