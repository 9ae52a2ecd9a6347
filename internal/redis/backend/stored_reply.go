package backend

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
)

// maxShedLookupCount limits the calls of SubmitShedBlock in flight, so that shedding still relieves an overloaded node.
const maxShedLookupCount = 64

// SubmitCommand is kv.Executor.Submit. A refused block with ONCE can be the repeat of an applied one, and then gets the
// stored reply: only the log would otherwise find its token.
func (b *Backend) SubmitCommand(request *kv.Request, done func(kv.Response)) {
	if !request.Write || !command.HasToken(request.Payload) {
		b.Executor.Submit(request, done)
		return
	}
	block := *request
	b.Executor.Submit(request, func(response kv.Response) {
		if !errors.Is(response.Err, kv.ErrUnavailable) {
			done(response)
			return
		}
		b.startLookups(&block, response, done)
	})
}

// AcceptsShedBlock reports whether SubmitShedBlock would now look up a token.
func (b *Backend) AcceptsShedBlock() bool { return len(b.shedLookups) < cap(b.shedLookups) }

// SubmitShedBlock is SubmitCommand for a block with ONCE that was not admitted. It returns the stored reply or a refusal, and never runs the block.
func (b *Backend) SubmitShedBlock(block *kv.Request, done func(kv.Response)) {
	refusal, permit := kv.Response{Err: failure.ErrNodeOverloaded}, budget.Permit{Semaphore: b.shedLookups}
	if !permit.TryAcquire() {
		done(refusal)
		return
	}
	b.startLookups(block, refusal, func(response kv.Response) {
		permit.Release()
		done(response)
	})
}

func (b *Backend) startLookups(block *kv.Request, refusal kv.Response, done func(kv.Response)) {
	lookup := kv.Request{Shard: block.Shard, Keys: kv.Keys{All: true}, Deadline: block.Deadline, IsBackground: true}
	tokenLookup, replyLookup := command.EncodeReplyLookups(block.Payload)
	go b.submitLookups(lookup, [][]byte{tokenLookup, replyLookup}, refusal, done)
}

// submitLookups runs lookup with each of payloads. done gets the result of the last, or refusal if one finds no token.
// It needs its own goroutine, because the executor can call back within Submit.
func (b *Backend) submitLookups(lookup kv.Request, payloads [][]byte, refusal kv.Response, done func(kv.Response)) {
	lookup.Payload = payloads[0]
	b.Executor.Submit(new(lookup), func(response kv.Response) {
		switch {
		case response.Err != nil || command.IsUnsupportedLookup(response.Result):
			done(refusal)
		case response.Empty:
			refusal.Err = failure.AbsentTokenError{Refusal: refusal.Err}
			done(refusal)
		case len(payloads) > 1:
			go b.submitLookups(lookup, payloads[1:], refusal, done)
		default:
			done(kv.Response{Result: response.Result, IsCongested: refusal.IsCongested})
		}
	})
}
