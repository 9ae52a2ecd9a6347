package router

import (
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// timeoutSeriesSpan is longer than a failover. A series of timeouts is reported once it spans this time, and ends
// after a gap of this time.
const timeoutSeriesSpan = 5 * time.Second

// timeoutSeries describes the latest consecutive timeouts of clients' requests. shardName and cause are the last one's.
type timeoutSeries struct {
	firstAt, lastAt mono.Time
	count           int
	shardName       string
	cause           error
}

// failWithTimeout fails op, whose deadline has passed.
func (r *Router) failWithTimeout(op *operation, cause error) {
	if series, now := &r.timeouts, r.config.Loop.Now(); !op.isResolve && !topology.IsSystemShard(op.request.Shard) {
		if series.count == 0 || now.Sub(series.lastAt) > timeoutSeriesSpan {
			*series = timeoutSeries{firstAt: now}
		}
		series.lastAt, series.count, series.shardName, series.cause = now, series.count+1, op.state.name, cause
	}
	r.fail(op, cause)
}

// DescribeTimeouts returns the current series of timeouts, or the zero value if there is none or it is still short.
func (r *Router) DescribeTimeouts() adminapi.Timeouts {
	series := &r.timeouts
	if series.lastAt.Sub(series.firstAt) < timeoutSeriesSpan || r.config.Loop.Now().Sub(series.lastAt) > timeoutSeriesSpan {
		return adminapi.Timeouts{}
	}
	return adminapi.Timeouts{RequestCount: series.count, Shard: series.shardName, Cause: series.cause.Error()}
}
