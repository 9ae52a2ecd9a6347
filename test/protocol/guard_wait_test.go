package protocol

import (
	"strings"
	"testing"
	"time"
)

// The restarted voters cannot rule out that they finished the swap with d, committed more, and were then rolled back.
func TestErrorNamesTheSilentVoterOfAnUnappliedSwap(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	responses := f.drop(nil, f.a)
	f.startSwap(f.d, f.c)
	f.RunFor(300 * time.Millisecond)
	f.d.Crash()
	for _, voter := range []*node{f.a, f.b, f.c} {
		f.Restart(voter)
	}
	f.removeFilters(responses)
	f.RunFor(recoveryTimeout)
	_, err := f.Run(f.b, "SET", "{"+formatShardName(0)+"}key", "value")
	f.require(err != nil && strings.Contains(err.Error(), "without an answer from "+f.d.Self.Name), "the write returned %v, expected an error that names %s", err, f.d.Self.Name)
	f.Restart(f.d)
	f.expectRecovery(f.b)
}
