package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/command"
	"sunkv/internal/shard"
)

func TestReaderServesWhatPendingWritesLeaveUnchanged(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.MustRun(f.a, "XADD", "{s0}channel", "1", "text", "old")
	f.MustRun(f.a, "HSET", "{s0}hash", "title", "old")
	f.RunFor(time.Second)
	f.drop(f.a, f.b, carriesCommit(f.readStatus(f.a).AppliedIndex+1))
	f.proposeCommands("XADD {s0}channel MAXLEN 2 * text new", "HINCRBY {s0}hash count 1")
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

// The expected replies are those of Valkey 9.1. A reader applies each pipeline in one task.
func TestBlockedReadSeesEachEntry(t *testing.T) {
	for pipeline, expected := range map[string]string{
		"XADD @s 5 f first; DEL @s":                               "first",
		"XADD @s MAXLEN 1 5 f first; XADD @s MAXLEN 1 6 f second": "first",
		"XADD @s 5 f first; XADD @s 6 f second":                   "first",
		"SET @s v; DEL @s; XADD @s 5 f first":                     "first",
		"XADD @u 5 f first; RENAME @u @s; DEL @s":                 "first",
		"SET @t v; XADD @s 5 f first":                             "the wrong kind of value",
		"SET @s v":                                                "",
		"XADD @s MAXLEN 0 5 f first":                              "",
	} {
		t.Run(pipeline, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.SetReaders(f.id, f.b)
			f.RunFor(time.Second)
			var replies [3]string
			for index, n := range []*node{f.a, f.b, f.b} {
				request := f.NewRequest(n, strings.Fields("XREAD BLOCK 0 STREAMS {s0}s {s0}t $ $")...)
				result, _ := n.Host.TryRead(request, nil)
				request.Payload, _ = command.ResumeBlockedRead(request.Payload, result, nil)
				request.BlockFor = time.Second
				n.Host.Read(f.id, request, func(_ shard.Outcome, result []byte) { replies[index] = strings.TrimSpace(string(result)) })
			}
			f.RunFor(10 * time.Millisecond)
			f.proposeCommands(strings.Split(strings.ReplaceAll(pipeline, "@", "{s0}"), ";")...)
			f.RunFor(500 * time.Millisecond)
			for _, reply := range replies {
				f.require(strings.HasSuffix(reply, expected) && (reply == "") == (expected == ""), "blocked read returned %q, expected the suffix %q", reply, expected)
			}
		})
	}
}

func (f *fixture) proposeCommands(texts ...string) {
	for _, text := range texts {
		request := f.NewRequest(f.a, strings.Fields(text)...)
		f.a.Host.Propose(f.id, &shard.Write{KeyHashes: request.Keys.Hashes, Payload: request.Payload}, func(shard.Outcome, []byte) {})
	}
}
