package protocol

import (
	"testing"
	"time"

	"sunkv/internal/replication/replica"
)

// A refusal of the pre-vote of b arrives during its election, and reports that a learner's entry has committed.
func TestCommitHintEndsNoElection(t *testing.T) {
	f := startFixture(t, shortLinks)
	before := f.readStatus(f.a)
	f.drop(f.a, nil, carriesCommit(before.AppliedIndex+1))
	f.dropCampaigns(f.c)
	f.startAddingLearner(f.d)
	f.Kill(f.a)
	f.waitForCapture(f.record(f.b, f.c, isVote))
	f.inject(f.c, f.b, &replica.Message{
		Kind: replica.Kind_KIND_PRE_VOTE_RESPONSE, Term: before.Term, Reject: true, MemberIndex: before.AppliedIndex + 1, MemberTerm: before.Term,
	})
	f.WaitUntil("the candidate wins", 200*time.Millisecond, func() bool { return f.readStatus(f.b).IsLeader })
}
