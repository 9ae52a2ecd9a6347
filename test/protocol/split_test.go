package protocol

import (
	"fmt"
	"testing"

	"sunkv/internal/testing/knownbug"
)

// The old voters a and c are on one side, and the new voters b and d on the other.
func TestSplitDuringAVoterSwap(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.startSwap(f.d, f.c)
	f.waitForJoint(f.a)
	for _, oldVoter := range []*node{f.a, f.c} {
		f.partition(oldVoter, f.b)
		f.partition(oldVoter, f.d)
	}
	f.RunFor(recoveryTimeout)
	knownbug.ExpectFailure(t, "journal/bugs/replication/split_during_voter_swap_stops_shard.md", `^neither side accepts`, func() error {
		if !isAcknowledged(f.await(f.write(f.a, 0))) && !isAcknowledged(f.await(f.write(f.b, 0))) {
			return fmt.Errorf("neither side accepts a write after %v", recoveryTimeout)
		}
		return nil
	})
}
