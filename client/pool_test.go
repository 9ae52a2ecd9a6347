package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// expiringContext ends like a context whose timer fires before the socket's deadline.
type expiringContext struct{ context.Context }

func (c expiringContext) Err() error {
	if c.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestExpiredAttemptReportsATimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, expire := context.WithCancel(t.Context())
	defer expire()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = accepted.Read(make([]byte, 1))
			expire()
			<-t.Context().Done()
		}
	}()
	ping := redis.NewStatusCmd(ctx, "ping")
	newConnectionPool(&Options{AttemptTimeout: time.Minute}, listener.Addr().String(), 1).sendRequest(expiringContext{ctx}, newRequest(ping), "")
	if !isTimeout(ping.Err()) {
		t.Errorf("PING to a silent node returned %v, expected a timeout", ping.Err())
	}
}
