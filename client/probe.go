package client

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

var errSilentNode = errors.New("the node has stopped answering")

// isTimeout reports whether err says that a node did not answer, rather than that it refused or closed a connection.
func isTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
}

// markUnreachable keeps commands from n until it answers. With includesRegion, the same holds for the other nodes of
// its region, so that one timeout reveals the failure of all. The caller holds nodeSet.mutex.
func (n *node) markUnreachable(includesRegion bool) {
	if wasUnreachable := n.isUnreachable.Swap(true); includesRegion && !wasUnreachable {
		for _, other := range n.region.nodes {
			other.isUnreachable.Store(true)
			other.nextProbe = time.Time{}
		}
	}
}

// startProbe sends PING to target in the background, unless it has just done so. The caller holds s.mutex.
func (s *nodeSet) startProbe(target *node) {
	if target.isProbing || s.isClosed || time.Now().Before(target.nextProbe) {
		return
	}
	target.isProbing = true
	s.fetches.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), s.options.AttemptTimeout)
		defer cancel()
		ping := redis.NewStatusCmd(ctx, "ping")
		target.probePool.sendRequest(ctx, newRequest(ping), "")
		s.mutex.Lock()
		defer s.mutex.Unlock()
		target.isProbing, target.nextProbe = false, time.Now().Add(pingInterval/2)
		if _, isReply := errors.AsType[redis.Error](ping.Err()); isReply || ping.Err() == nil {
			target.isUnreachable.Store(false)
		} else if target.markUnreachable(isTimeout(ping.Err())); isTimeout(ping.Err()) {
			target.probeTimeoutCount.Add(1)
		}
	})
}

// probeNode is startProbe for a caller without s.mutex.
func (s *nodeSet) probeNode(target *node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startProbe(target)
}

// watchNode probes target until ctx ends, and calls cancel with errSilentNode if a probe times out.
func (s *nodeSet) watchNode(ctx context.Context, target *node, cancel context.CancelCauseFunc) {
	for ticks, timeoutCount := time.Tick(pingInterval), target.probeTimeoutCount.Load(); target.probeTimeoutCount.Load() == timeoutCount; {
		select {
		case <-ticks:
			s.probeNode(target)
		case <-ctx.Done():
			return
		}
	}
	cancel(errSilentNode)
}
