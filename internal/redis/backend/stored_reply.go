package backend

import (
	"errors"
	"fmt"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
)

// SubmitCommand is kv.Executor.Submit. A refused block with ONCE can be the repeat of an applied one, and then gets the
// stored reply: only the log would otherwise find its token.
func (b *Backend) SubmitCommand(request *kv.Request, done func(kv.Response)) {
	if !request.Write || !command.HasToken(request.Payload) {
		b.Executor.Submit(request, done)
		return
	}
	block, lookup := request.Payload, kv.Request{Shard: request.Shard, Keys: kv.Keys{All: true}, Deadline: request.Deadline, IsBackground: true}
	b.Executor.Submit(request, func(response kv.Response) {
		if !errors.Is(response.Err, kv.ErrUnavailable) {
			done(response)
			return
		}
		tokenLookup, replyLookup := command.EncodeReplyLookups(block)
		go b.submitLookups(lookup, [][]byte{tokenLookup, replyLookup}, response, done)
	})
}

// submitLookups runs lookup with each of payloads. done gets the result of the last, or refusal if one finds no token.
// It needs its own goroutine, because the executor can call back within Submit.
func (b *Backend) submitLookups(lookup kv.Request, payloads [][]byte, refusal kv.Response, done func(kv.Response)) {
	lookup.Payload = payloads[0]
	b.Executor.Submit(new(lookup), func(response kv.Response) {
		switch {
		case response.Err != nil || command.IsUnsupportedLookup(response.Result):
			refusal.Err = fmt.Errorf("%w (in this attempt: an earlier block with its ONCE token may have been)", refusal.Err)
			done(refusal)
		case response.Empty:
			done(refusal)
		case len(payloads) > 1:
			go b.submitLookups(lookup, payloads[1:], refusal, done)
		default:
			done(kv.Response{Result: response.Result, IsCongested: refusal.IsCongested})
		}
	})
}
