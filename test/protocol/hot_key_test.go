package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/shard"
)

func TestReaderServesWhatPendingWritesLeaveUnchanged(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.MustRun(f.a, "XADD", "{s0}channel", "1", "text", "old")
	f.MustRun(f.a, "HSET", "{s0}hash", "title", "old")
	f.RunFor(time.Second)
	f.drop(f.a, f.b, carriesCommit(f.readStatus(f.a).AppliedIndex+1))
	for _, text := range []string{"XADD {s0}channel MAXLEN 2 * text new", "HINCRBY {s0}hash count 1"} {
		request := f.NewRequest(f.a, strings.Fields(text)...)
		f.a.Host.Propose(f.id, &shard.Write{KeyHashes: request.Keys.Hashes, Payload: request.Payload}, func(shard.Outcome, []byte) {})
	}
	f.RunFor(100 * time.Millisecond)
	for text, isExpected := range map[string]bool{
		"XRANGE {s0}channel - + COUNT 1": true, "HGET {s0}hash title": true, "XRANGE {s0}channel - +": false, "HGET {s0}hash count": false,
	} {
		reply, isServed := f.TryRead(f.b, strings.Fields(text)...)
		loopReply := ""
		f.b.Host.Read(f.id, f.NewRequest(f.b, strings.Fields(text)...), func(_ shard.Outcome, result []byte) { loopReply = string(result) })
		f.RunFor(5 * time.Millisecond)
		f.require(isServed == isExpected && strings.Contains(reply, "old") == isExpected && loopReply == reply,
			"%s returned %q at once and %q on the loop, expected a reply: %t", text, reply, loopReply, isExpected)
	}
}
