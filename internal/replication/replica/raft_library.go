package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file has the configuration of the Raft library, and the uses that its documentation does not cover. raft_library_test.go checks each.

// electionTickCount matters only to stepDown, since replicas are not ticked otherwise.
const electionTickCount = 2

// transferContext is the library's private mark for the vote request of a leader transfer.
var transferContext = []byte("CampaignTransfer")

func newRawNode(id uint64, storage raft.Storage, appliedIndex uint64) (*raft.RawNode, error) {
	return raft.NewRawNode(&raft.Config{
		ID: id, Storage: storage, Applied: appliedIndex, Logger: raftLogger{}, HeartbeatTick: 1, ElectionTick: electionTickCount,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, AsyncStorageWrites: true, DisableProposalForwarding: true,
		// The replica finds the committed entries itself, so the library should hand over as few as it can.
		MaxCommittedSizePerReady: 1,
		MaxSizePerMsg:            maxMessageBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
}

// reportApplied stands in for the responses to all dropped MsgStorageApply up to index.
func reportApplied(raw *raft.RawNode, index *uint64) {
	_ = raw.Step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{{Index: index}}})
}

// buildTermIncrease returns a message that makes its receiver a follower without a leader in term.
func buildTermIncrease(term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}
}

// raftLogger discards the library's messages, which are per group and too many, and keeps its panics.
type raftLogger struct{}

func (raftLogger) Debug(...any)                      {}
func (raftLogger) Debugf(string, ...any)             {}
func (raftLogger) Info(...any)                       {}
func (raftLogger) Infof(string, ...any)              {}
func (raftLogger) Warning(...any)                    {}
func (raftLogger) Warningf(string, ...any)           {}
func (raftLogger) Error(...any)                      {}
func (raftLogger) Errorf(string, ...any)             {}
func (raftLogger) Fatal(args ...any)                 { panic(fmt.Sprint(args...)) }
func (raftLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
func (raftLogger) Panic(args ...any)                 { panic(fmt.Sprint(args...)) }
func (raftLogger) Panicf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
