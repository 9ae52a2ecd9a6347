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

// markUnreachable keeps commands from target, which has failed with err, until it answers. The same holds for its whole
// region after a timeout while no other node there has answered, or if a request has failed there before. The caller
// holds s.mutex.
func (s *nodeSet) markUnreachable(target *node, err error, isSecondFailure bool) {
	isRegionSilent := isTimeout(err) && time.Since(time.Unix(0, target.region.lastAnswerNanos.Load())) > s.options.AttemptTimeout/2
	if wasUnreachable := target.isUnreachable.Swap(true); wasUnreachable || !isRegionSilent && !isSecondFailure {
		return
	}
	s.regionFailureTime = time.Now()
	for _, other := range target.region.nodes {
		other.isUnreachable.Store(true)
		other.nextProbe = time.Time{}
		s.startProbe(other)
	}
}

// waitForProbes gives the working nodes of a region that was just marked unreachable the time to answer.
func (s *nodeSet) waitForProbes(ctx context.Context) {
	const localProbeTime = 200 * time.Millisecond
	s.mutex.Lock()
	end := s.regionFailureTime.Add(localProbeTime)
	s.mutex.Unlock()
	sleepWithContext(ctx, time.Until(end))
}

// startProbe sends HELLO to target in the background, unless it has just done so. The caller holds s.mutex.
func (s *nodeSet) startProbe(target *node) {
	if target.isProbing || s.isClosed || time.Now().Before(target.nextProbe) {
		return
	}
	target.isProbing = true
	s.fetches.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), s.options.AttemptTimeout)
		defer cancel()
		hello := redis.NewMapStringInterfaceCmd(ctx, "hello")
		target.probePool.sendRequest(ctx, newRequest(hello), "")
		s.mutex.Lock()
		defer s.mutex.Unlock()
		target.isProbing, target.nextProbe = false, time.Now().Add(pingInterval/2)
		if _, isReply := errors.AsType[redis.Error](hello.Err()); isReply || hello.Err() == nil {
			target.isUnreachable.Store(false)
			return
		}
		s.markUnreachable(target, hello.Err(), false)
		if isTimeout(hello.Err()) {
			target.probeTimeoutCount.Add(1)
		}
	})
}

// probeAfterFailure finds out why target has not served r.
func (s *nodeSet) probeAfterFailure(target *node, r *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startProbe(target)
	if r.hasKey {
		s.startRegionProbe(r.key, 0)
	}
}

// watchNode probes target until ctx ends, and calls cancel with errSilentNode if a probe times out.
func (s *nodeSet) watchNode(ctx context.Context, target *node, cancel context.CancelCauseFunc) {
	for ticks, timeoutCount := time.Tick(pingInterval), target.probeTimeoutCount.Load(); target.probeTimeoutCount.Load() == timeoutCount; {
		select {
		case <-ticks:
			s.mutex.Lock()
			s.startProbe(target)
			s.mutex.Unlock()
		case <-ctx.Done():
			return
		}
	}
	cancel(errSilentNode)
}
