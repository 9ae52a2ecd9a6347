package server_test

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/testing/resptest"
)

// failWithUnknownOutcome answers the next write with UNKNOWN, and returns it unapplied.
func (f *fixture) failWithUnknownOutcome() submission {
	write := f.takeSubmission(true)
	write.done(kv.Response{Err: kv.ErrOutcomeUnknown})
	f.client.ExpectReplies("-UNKNOWN ...")
	write.done = func(kv.Response) {}
	return write
}

func TestReadFollowsWriteWithUnknownOutcome(t *testing.T) {
	for read, expectedReply := range map[string]string{
		"XLEN s": ":1", "WATCH s": "+OK", "XREAD BLOCK 1 STREAMS s 0": `[["s" [["1-0"...`, "XREAD BLOCK 1 STREAMS s {other}s 0 0": `[["s" [["1-0"...`,
	} {
		t.Run(read, func(t *testing.T) {
			f := newFixture(t)
			f.servesReads.Store(true)
			f.client.Send("XADD s 1 f v")
			late := f.failWithUnknownOutcome()
			f.client.Expect("GET {other}k", "$nil")
			f.client.Send(read)
			f.takeSubmission(true).done(kv.Response{Err: kv.ErrOutcomeUnknown})
			f.client.ExpectReplies("-UNAVAILABLE ...")
			f.client.Send(read)
			f.execute(late, f.takeSubmission(true))
			f.client.ExpectReplies(expectedReply)
			f.client.Expect("XLEN s", ":1")
		})
	}
}

func TestBlockWithOnlyMessagesFollowsEarlierWrites(t *testing.T) {
	f := newFixture(t)
	subscriber := resptest.Dial(t, f.server.Address)
	subscriber.Expect("SUBSCRIBE {b}changes", `["subscribe" "{b}changes" :1]`)
	f.client.Send("SET {b}k 1", "MULTI", "PUBLISH {a}changes early", "PUBLISH {b}changes early", "EXEC")
	late := f.failWithUnknownOutcome()
	f.takeSubmission(true).done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "-UNAVAILABLE ...")
	f.client.Send("MULTI", "PUBLISH {b}changes ordered", "EXEC")
	f.execute(late, f.takeSubmission(true))
	f.client.ExpectReplies("+OK", "+QUEUED", "[:1]")
	subscriber.ExpectReplies(`["message" "{b}changes" "ordered"]`)
}

func TestPublicationFollowsWriteWithUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	subscriber := resptest.Dial(t, f.server.Address)
	subscriber.Expect("SUBSCRIBE changes", `["subscribe" "changes" :1]`)
	f.client.Send("SET k 1", "PUBLISH changes early", "PUBLISH changes early")
	late := f.failWithUnknownOutcome()
	f.takeSubmission(true).done(kv.Response{Err: kv.ErrUnavailable})
	f.client.ExpectReplies("-UNAVAILABLE ...", "-UNAVAILABLE ...")
	f.client.Send("PUBLISH changes ordered", "PUBLISH changes ordered")
	f.execute(late, f.takeSubmission(true))
	f.client.ExpectReplies(":1", ":1")
	subscriber.ExpectReplies(`["message" "changes" "ordered"]`)
}
