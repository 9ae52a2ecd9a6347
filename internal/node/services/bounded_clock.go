package services

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
)

// watchTimeSource keeps the bounded clock current while the cluster's settings ask for it.
func (s *Services) watchTimeSource() {
	loop, clock, source := s.config.Loop, s.Liveness.BoundedClock(), s.config.TimeSource
	if source == nil {
		return
	}
	var timer eventloop.Timer
	timer = loop.NewTimer(func() {
		if !s.Topology.Settings().BoundedClocks {
			clock.Disable()
			timer.Reset(eventloop.AlignDelay(loop, time.Second))
			return
		}
		loop.Submit(eventloop.QueueRead, func() error {
			clock.Update(loop, source)
			return nil
		}, func() { timer.Reset(eventloop.AlignDelay(loop, source.QueryInterval())) })
	})
	timer.Reset(0)
}

// DescribeBoundedClock returns the zero value while bounded clocks are off. It is safe for concurrent use.
func (s *Services) DescribeBoundedClock() adminapi.BoundedClock {
	interval, err := s.Liveness.BoundedClock().Read(s.config.Loop.Now())
	var contradiction *liveness.ClockContradiction
	switch {
	case errors.Is(err, boundedclock.ErrDisabled):
		return adminapi.BoundedClock{}
	case errors.As(err, &contradiction):
		peer, _ := s.Topology.Node(contradiction.Peer)
		return adminapi.BoundedClock{FallbackCause: fmt.Sprintf("%v (peer %s)", err, peer.Name)}
	case err != nil:
		return adminapi.BoundedClock{FallbackCause: err.Error()}
	}
	return adminapi.BoundedClock{ErrorSeconds: time.Duration(interval.Latest-interval.Earliest).Seconds() / 2}
}
