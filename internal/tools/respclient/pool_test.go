package respclient

import (
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestRequestsShareOpenConnectionsWhileDialsAreSlow(t *testing.T) {
	nodePool := NewPool(startServer(t, func(string) string { return "+OK\r\n" }).Addr().String())
	if err := nodePool.OpenConnections(1); err != nil {
		t.Fatal(err)
	}
	for range maxDialCount {
		nodePool.dials <- struct{}{}
	}
	var requests errgroup.Group
	for range 200 {
		requests.Go(func() error {
			var call Call
			call.AddCommand("PING", 0)
			return nodePool.Do(&call)
		})
	}
	if err := requests.Wait(); err != nil || len(nodePool.idle) != 1 {
		t.Errorf("the requests ended with error %v and %d idle connections, expected no error and 1", err, len(nodePool.idle))
	}
}
