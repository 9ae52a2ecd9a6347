package readiness

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

const (
	// LeaseTimeout bounds a node's wait for its leases, from the time at which it can serve clients.
	LeaseTimeout      = 30 * time.Second
	startPollInterval = 50 * time.Millisecond
	rejoinCause       = "the node has just restarted, and cannot take over leases yet"
)

// StartWaitConfig holds a StartWait's dependencies.
type StartWaitConfig struct {
	Loop   eventloop.Loop
	Logger *slog.Logger
	// RejoinDelay is the time until peers can hand shards to this node again.
	RejoinDelay time.Duration
	// CanServe reports that the node answers clients' requests, locally or not.
	CanServe func() bool
	// HasLeases and ReadUnleasedShare are IsComplete and UnleasedShare of warmup.Service.
	HasLeases         func() bool
	ReadUnleasedShare func() float64
	// HasEarlierRegion is that of liveness.Monitor. Without such a region, the clients have no better node to use meanwhile.
	HasEarlierRegion func() bool
	OnEnd            func()
}

// StartWait keeps a node that has restarted from reporting readiness until it holds the leases for its expected reads. It ends
// once per boot, so load never revokes readiness. See journal/ready-means-fast.md.
type StartWait struct {
	config               StartWaitConfig
	timer                eventloop.Timer
	rejoinTime, deadline mono.Time
	cause                atomic.Pointer[string]
}

// NewStartWait returns the StartWait of a node that restarts now.
func NewStartWait(config StartWaitConfig) *StartWait {
	w := &StartWait{config: config, rejoinTime: config.Loop.Now().Add(config.RejoinDelay)}
	w.timer = config.Loop.NewTimer(w.updateCause)
	w.updateCause()
	return w
}

// Cause returns what the node waits for, or "" if the wait has ended or w is nil. It is safe for concurrent use.
func (w *StartWait) Cause() string {
	if w == nil {
		return ""
	}
	return *w.cause.Load()
}

func (w *StartWait) updateCause() {
	cause := w.findCause(w.config.Loop.Now())
	if w.cause.Store(&cause); cause == "" {
		w.config.OnEnd()
	} else {
		w.timer.Reset(startPollInterval)
	}
}

func (w *StartWait) findCause(now mono.Time) string {
	if !w.config.CanServe() {
		return rejoinCause
	}
	w.deadline = cmp.Or(w.deadline, now.Add(LeaseTimeout))
	switch {
	case now < w.rejoinTime: // A rolling restart must not stop the next node yet.
		return rejoinCause
	case !w.config.HasEarlierRegion() || w.config.HasLeases():
	case now < w.deadline:
		return fmt.Sprintf("the node has restarted, and lacks the leases for %.0f%% of its expected reads", math.Ceil(100*w.config.ReadUnleasedShare()))
	default:
		w.config.Logger.Warn("the wait for read leases has timed out", "timeout", LeaseTimeout, "unleased_share", w.config.ReadUnleasedShare())
	}
	return ""
}
