package replica

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These tests state what replicas assume of the Raft library beyond its documentation. They use no Replica, so a failure after
// an upgrade of the library names the assumption that no longer holds.

// libraryNode is voter 1 of the voters 1, 2 and 3. Like a replica, it drops each MsgStorageApply.
type libraryNode struct {
	*raft.RawNode
	t       *testing.T
	storage *raft.MemoryStorage
	// earlyMessages were sent without waiting for a write, and syncedMessages after one.
	earlyMessages, syncedMessages []*raftpb.Message
	// isDiskStalled drops each write together with its responses.
	isDiskStalled bool
}

const libraryTerm = initialIndex + 1

func buildLibrarySnapshot(index uint64, members *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(initialIndex)), ConfState: members}}
}

func newLibraryNode(t *testing.T) *libraryNode {
	n := &libraryNode{t: t, storage: raft.NewMemoryStorage()}
	n.requireSuccess(n.storage.ApplySnapshot(buildLibrarySnapshot(initialIndex, &raftpb.ConfState{Voters: []uint64{1, 2, 3}})))
	n.requireSuccess(n.storage.SetHardState(&raftpb.HardState{Term: new(uint64(initialIndex)), Commit: new(uint64(initialIndex))}))
	var err error
	n.RawNode, err = newRawNode(1, n.storage, initialIndex)
	n.requireSuccess(err)
	return n
}

// newLibraryLeader returns a node that has won libraryTerm, and has committed nothing in it.
func newLibraryLeader(t *testing.T) *libraryNode {
	n := newLibraryNode(t)
	n.stepMessage(&Message{Kind: Kind_KIND_TIMEOUT_NOW, From: 2, Term: initialIndex})
	n.stepMessage(&Message{Kind: Kind_KIND_VOTE_RESPONSE, From: 2, Term: libraryTerm})
	if role := n.BasicStatus().RaftState; role != raft.StateLeader {
		t.Fatalf("the role is %v, expected a leader", role)
	}
	return n
}

// newLibraryFollower returns a node that follows voter 2 in libraryTerm.
func newLibraryFollower(t *testing.T) *libraryNode {
	n := newLibraryNode(t)
	n.stepMessage(&Message{Kind: Kind_KIND_HEARTBEAT, From: 2, Term: libraryTerm})
	n.earlyMessages, n.syncedMessages = nil, nil
	return n
}

func (n *libraryNode) requireSuccess(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *libraryNode) stepMessage(message *Message, entries ...*raftpb.Entry) {
	message.To = 1
	decoded := decodeMessage(message)
	decoded.Entries = entries
	n.requireSuccess(n.Step(decoded))
	n.drainReady()
}

func (n *libraryNode) drainReady() {
	for n.HasReady() {
		for _, message := range n.Ready().Messages {
			if message.GetType() == raftpb.MsgStorageAppend && !n.isDiskStalled {
				n.finishWrite(message)
			} else if !raft.IsLocalMsgTarget(message.GetTo()) {
				n.earlyMessages = append(n.earlyMessages, message)
			}
		}
	}
}

func (n *libraryNode) finishWrite(write *raftpb.Message) {
	if write.Snapshot != nil {
		n.requireSuccess(n.storage.ApplySnapshot(write.Snapshot))
	}
	n.requireSuccess(n.storage.Append(write.Entries))
	for _, response := range write.Responses {
		if response.GetTo() == 1 {
			n.requireSuccess(n.Step(response))
		} else {
			n.syncedMessages = append(n.syncedMessages, response)
		}
	}
}

// commitLog makes voter 2 acknowledge the leader's whole log, and returns its last entry.
func (n *libraryNode) commitLog() *raftpb.Entry {
	index, _ := n.storage.LastIndex()
	n.stepMessage(&Message{Kind: Kind_KIND_APPEND_RESPONSE, From: 2, Term: libraryTerm, Index: index})
	if commitIndex := n.BasicStatus().GetCommit(); commitIndex != index {
		n.t.Fatalf("the commit index is %d, expected %d", commitIndex, index)
	}
	entries, err := n.storage.Entries(index, index+1, maxMessageBytes)
	n.requireSuccess(err)
	return entries[0]
}

func findLibraryMessage(messages []*raftpb.Message, messageType raftpb.MessageType) *raftpb.Message {
	if index := slices.IndexFunc(messages, func(message *raftpb.Message) bool { return message.GetType() == messageType }); index >= 0 {
		return messages[index]
	}
	return nil
}

func buildLibraryEntry(index uint64) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: new(uint64(libraryTerm))}
}

func buildFirstAppend(commitIndex uint64) *Message {
	return &Message{Kind: Kind_KIND_APPEND, From: 2, Term: libraryTerm, Index: initialIndex, LogTerm: initialIndex, Commit: commitIndex}
}

func buildVoteRequest(isTransfer bool) *Message {
	return &Message{Kind: Kind_KIND_VOTE, From: 3, Term: libraryTerm + 1, Index: initialIndex, LogTerm: initialIndex, IsTransfer: isTransfer}
}

// decodeMessageInto and sendRaft convert between the two enumerations without a table.
func TestLibraryMessageTypesEqualKinds(t *testing.T) {
	for kind, expected := range map[Kind]raftpb.MessageType{
		Kind_KIND_APPEND: raftpb.MsgApp, Kind_KIND_APPEND_RESPONSE: raftpb.MsgAppResp, Kind_KIND_VOTE: raftpb.MsgVote,
		Kind_KIND_VOTE_RESPONSE: raftpb.MsgVoteResp, Kind_KIND_SNAPSHOT: raftpb.MsgSnap, Kind_KIND_HEARTBEAT: raftpb.MsgHeartbeat,
		Kind_KIND_HEARTBEAT_RESPONSE: raftpb.MsgHeartbeatResp, Kind_KIND_TIMEOUT_NOW: raftpb.MsgTimeoutNow,
		Kind_KIND_PRE_VOTE: raftpb.MsgPreVote, Kind_KIND_PRE_VOTE_RESPONSE: raftpb.MsgPreVoteResp,
	} {
		if actual := decodeMessage(&Message{Kind: kind}).GetType(); actual != expected {
			t.Errorf("%v decodes as %v, expected %v", kind, actual, expected)
		}
	}
}

func TestLibraryMarksOnlyVoteRequestsOfTransfers(t *testing.T) {
	if request := findLibraryMessage(newLibraryLeader(t).earlyMessages, raftpb.MsgVote); !bytes.Equal(request.GetContext(), transferContext) {
		t.Errorf("the vote request of a transfer has the context %q, expected %q", request.GetContext(), transferContext)
	}
	n := newLibraryNode(t)
	n.requireSuccess(n.Campaign())
	n.stepMessage(&Message{Kind: Kind_KIND_PRE_VOTE_RESPONSE, From: 2, Term: libraryTerm})
	if request := findLibraryMessage(n.earlyMessages, raftpb.MsgVote); request == nil || len(request.Context) > 0 {
		t.Errorf("the vote request of an election is %v, expected one without a context", request)
	}
}

// Without ticks, the library's own leader lease never expires.
func TestLibraryVotesAgainstALeaderOnlyInATransferOrAfterForgetLeader(t *testing.T) {
	for _, test := range []struct{ isTransfer, forgetsLeader bool }{{false, false}, {true, false}, {false, true}} {
		n := newLibraryFollower(t)
		if test.forgetsLeader {
			n.requireSuccess(n.ForgetLeader())
		}
		n.stepMessage(buildVoteRequest(test.isTransfer))
		if hasVoted, expected := n.BasicStatus().GetVote() == 3, test.isTransfer || test.forgetsLeader; hasVoted != expected {
			t.Errorf("with %+v, hasVoted is %t, expected %t", test, hasVoted, expected)
		}
	}
}

// routeRaftMessage sends at once every response that is not attached to a write.
func TestLibraryAttachesVotesAndAcknowledgementsToWrites(t *testing.T) {
	follower, voter := newLibraryFollower(t), newLibraryFollower(t)
	follower.stepMessage(buildFirstAppend(0), buildLibraryEntry(initialIndex+1))
	voter.stepMessage(buildVoteRequest(true))
	for messageType, n := range map[raftpb.MessageType]*libraryNode{raftpb.MsgAppResp: follower, raftpb.MsgVoteResp: voter} {
		if len(n.earlyMessages) > 0 || findLibraryMessage(n.syncedMessages, messageType) == nil {
			t.Errorf("%v left before the write and %v after it, expected only a %v after it", n.earlyMessages, n.syncedMessages, messageType)
		}
	}
}

func TestLibraryCountsTheLeaderOnlyAfterItsWrite(t *testing.T) {
	n := newLibraryLeader(t)
	expectedIndex := n.commitLog().GetIndex()
	n.isDiskStalled = true
	n.requireSuccess(n.Propose([]byte("write")))
	n.stepMessage(&Message{Kind: Kind_KIND_APPEND_RESPONSE, From: 2, Term: libraryTerm, Index: expectedIndex + 1})
	if commitIndex := n.BasicStatus().GetCommit(); commitIndex != expectedIndex {
		t.Errorf("the commit index is %d, expected %d", commitIndex, expectedIndex)
	}
}

// The library's documentation forbids dropping a storage message. It would panic if it asked for a truncated entry.
func TestLibraryToleratesDroppedApplyMessagesAndTruncation(t *testing.T) {
	n := newLibraryLeader(t)
	for range 20 {
		for range 50 {
			n.requireSuccess(n.Propose(make([]byte, 10_000)))
		}
		n.drainReady()
		index := n.commitLog().GetIndex()
		reportApplied(n.RawNode, &index)
		n.requireSuccess(n.storage.Compact(index))
		n.drainReady()
		if appliedIndex := n.BasicStatus().Applied; appliedIndex != index {
			t.Fatalf("the applied index is %d, expected %d", appliedIndex, index)
		}
	}
}

func TestLibraryAcceptsASecondMemberChangeOnlyAfterReportApplied(t *testing.T) {
	n := newLibraryLeader(t)
	proposeLearner := func(id uint64) *raftpb.Entry {
		n.requireSuccess(n.ProposeConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &id}}}))
		n.drainReady()
		return n.commitLog()
	}
	first, early := proposeLearner(4), proposeLearner(5)
	reportApplied(n.RawNode, first.Index)
	if late := proposeLearner(5); early.GetType() != raftpb.EntryNormal || late.GetType() != raftpb.EntryConfChangeV2 {
		t.Errorf("the change was logged as %v before reportApplied and as %v after it, expected an empty entry and a change", early.GetType(), late.GetType())
	}
}

// handOffIfUnableToServe and the safety of joint configurations depend on this.
func TestLibraryCampaignsAfterAMemberChangeOnlyAfterReportApplied(t *testing.T) {
	n, change := newLibraryFollower(t), buildLibraryEntry(initialIndex+1)
	change.Type = raftpb.EntryConfChangeV2.Enum()
	n.stepMessage(buildFirstAppend(change.GetIndex()), change)
	for _, expected := range []raft.StateType{raft.StateFollower, raft.StatePreCandidate} {
		n.requireSuccess(n.Campaign())
		if role := n.BasicStatus().RaftState; role != expected {
			t.Errorf("after Campaign, the role is %v, expected %v", role, expected)
		}
		reportApplied(n.RawNode, change.Index)
	}
}

// leadership.stepDown ticks until the role changes.
func TestLibraryStepsDownWithinTwoElectionTimeouts(t *testing.T) {
	n := newLibraryLeader(t)
	n.commitLog()
	for range 2 * electionTickCount {
		n.Tick()
	}
	if status := n.BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != libraryTerm {
		t.Errorf("the role is %v in term %d, expected a follower in term %d", status.RaftState, status.GetTerm(), libraryTerm)
	}
}

// raiseTerm depends on this.
func TestLibraryAdoptsTheTermOfForgetLeader(t *testing.T) {
	const expectedTerm = 100
	n := newLibraryLeader(t)
	n.requireSuccess(n.Step(buildTermIncrease(expectedTerm)))
	if status := n.BasicStatus(); status.GetTerm() != expectedTerm || status.GetVote() != raft.None || status.Lead != raft.None {
		t.Errorf("the term is %d with vote %d and leader %d, expected %d without either", status.GetTerm(), status.GetVote(), status.Lead, expectedTerm)
	}
}

// stepProposals reuses its proposalBuffer.
func TestLibraryCopiesProposedEntries(t *testing.T) {
	n, proposed := newLibraryLeader(t), &raftpb.Entry{Data: []byte("first")}
	n.requireSuccess(n.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(1)), Entries: []*raftpb.Entry{proposed}}))
	copy(proposed.Data, "later")
	n.drainReady()
	if data := string(n.commitLog().Data); data != "first" {
		t.Errorf("the log has %q, expected \"first\"", data)
	}
}

// The host recycles a message that decodeMessage points into, while its response waits for a write.
func TestLibraryResponsesDoNotPointIntoAppends(t *testing.T) {
	n, request := newLibraryFollower(t), buildFirstAppend(0)
	request.Index = 7
	n.stepMessage(request)
	request.Reset()
	if response := findLibraryMessage(n.syncedMessages, raftpb.MsgAppResp); !response.GetReject() || response.GetTo() != 2 || response.GetIndex() != 7 || response.GetTerm() != libraryTerm {
		t.Errorf("the response is %v, expected a rejection of index 7 to voter 2 in term %d", response, libraryTerm)
	}
}

// stepSnapshotRequest uses this, and skipCommittedEntries avoids it.
func TestLibraryAnswersAnAppendBelowTheCommitIndexWithThatIndex(t *testing.T) {
	n := newLibraryFollower(t)
	n.stepMessage(&Message{Kind: Kind_KIND_APPEND, From: 2, Term: libraryTerm}, buildLibraryEntry(1), buildLibraryEntry(2))
	if response := findLibraryMessage(n.syncedMessages, raftpb.MsgAppResp); response.GetReject() || response.GetIndex() != initialIndex {
		t.Errorf("the response is %v, expected an acknowledgement of index %d", response, initialIndex)
	}
}

// buildOwnSnapshot adds the receiver, and drainReady expects the snapshot in the next Ready.
func TestLibraryAcceptsOnlySnapshotsThatContainTheReceiver(t *testing.T) {
	for _, voters := range [][]uint64{{1, 2, 4}, {2, 3, 4}} {
		n, message := newLibraryFollower(t), decodeMessage(&Message{Kind: Kind_KIND_SNAPSHOT, From: 2, To: 1, Term: libraryTerm})
		message.Snapshot = buildLibrarySnapshot(10, &raftpb.ConfState{Voters: voters})
		n.requireSuccess(n.Step(message))
		if isAccepted, expected := !raft.IsEmptySnap(n.Ready().Snapshot), slices.Contains(voters, 1); isAccepted != expected {
			t.Errorf("with the voters %v, isAccepted is %t, expected %t", voters, isAccepted, expected)
		}
	}
}
