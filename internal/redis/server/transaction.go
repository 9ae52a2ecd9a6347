package server

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// maxFailedShardCount limits transactionState.failedShards.
const maxFailedShardCount = 128

var errWatchFailed = fmt.Errorf("%w: a WATCH before this block failed; repeat WATCH and the block", kv.ErrUnavailable)

var nameSeed = maphash.MakeSeed()

// transactionState is a connection's state from WATCH or MULTI to EXEC.
type transactionState struct {
	backend *backend.Backend
	block   command.Transaction
	// isOpen is set between MULTI and EXEC.
	isOpen bool
	// hasFailed makes EXEC fail, because a command of the block was refused.
	hasFailed bool
	// hasToken is set from ONCE on. refusal, unless it is nil, is the reply to the shed command that made such a block fail, and to its EXEC.
	hasToken bool
	refusal  error
	// watchErr, unless it is nil, makes EXEC fail, because a key is not watched as the client asked. A conflict would
	// wrongly imply that no block with the same ONCE token has run.
	watchErr error
	// failedShards, unless it is nil, holds the hashes of the only shards to which watchErr applies. Libraries return a
	// connection to their pool without UNWATCH if its first WATCH has failed.
	failedShards []uint64
	// expectsCaching makes the next EXEC fail, so that a client that ignores the refusal of CLIENT CACHING caches nothing.
	expectsCaching bool
	reservedBytes  int
	// grant is nil for the default user.
	grant *grant
}

func (t *transactionState) followsWatch() bool { return t.block.HasWatches() || t.watchErr != nil }

func (t *transactionState) reset() {
	t.backend.Memory.Add(-t.reservedBytes)
	*t = transactionState{backend: t.backend}
}

// reserveBlockMemory counts the block's growth against the memory budget.
func (t *transactionState) reserveBlockMemory() error {
	size := t.block.Size()
	if !t.backend.Memory.Admits(size) {
		return t.backend.Failures.Refuse(budget.ErrNoMemory)
	}
	t.backend.Memory.Add(size - t.reservedBytes)
	t.reservedBytes = size
	return nil
}

// discardBlock frees a block that can no longer be executed.
func (t *transactionState) discardBlock() {
	t.backend.Memory.Add(-t.reservedBytes)
	t.block, t.reservedBytes = command.Transaction{}, 0
}

// discardWatches frees the watched keys, and makes the next EXEC fail unless err is nil.
func (t *transactionState) discardWatches(err error) {
	t.discardBlock()
	t.watchErr, t.failedShards = err, nil
}

// queueInBlock completes the addition of a command to the block, whose outcome was err.
func queueInBlock(c *connection, err error) error {
	if err == nil && !c.transaction.hasFailed {
		err = c.transaction.reserveBlockMemory()
	}
	if err != nil || c.transaction.hasFailed {
		c.transaction.discardBlock()
	}
	if err == nil {
		c.replies = resp.AppendSimple(c.replies, "QUEUED")
	}
	return err
}

// watchKeys reads the keys' versions, which the shard compares when it executes the block.
func watchKeys(c *connection, commandSpec *command.Spec, words [][]byte) error {
	if !commandSpec.AcceptsCount(len(words)) {
		return spec.NewArityError(commandSpec.Name)
	}
	if err := c.session.checkWatchAllowed(); err != nil {
		c.transaction.discardWatches(err)
		return err
	}
	state, isFirst := &c.transaction, !c.transaction.followsWatch()
	if err := addWatches(c, commandSpec, words); err != nil {
		c.transaction.discardWatches(err)
		if isFirst && len(words) <= maxFailedShardCount {
			for _, key := range words[1:] {
				state.failedShards = append(state.failedShards, maphash.String(nameSeed, spec.FindShardName(key)))
			}
		}
		return err
	}
	return c.replyOK()
}

func addWatches(c *connection, commandSpec *command.Spec, words [][]byte) error {
	c.WaitForEarlierCommands()
	if !c.transaction.block.HasWatches() && c.backend.HasDrainedFor(drainStartWindow) {
		return c.backend.Failures.Refuse(errWatchInDrain)
	}
	if err := commandSpec.Encode(&c.request, c.session.protocol, words); err != nil {
		return err
	}
	c.request.Deadline = c.computeDeadline()
	start := c.backend.Clock.Now()
	request := c.detachRequest(&c.request)
	request.CreatesNoShard = !c.mayWriteAny(words[1:])
	response := c.readNow(request)
	if errors.Is(response.Err, kv.ErrWouldCreateShard) {
		return errWatchCreatesShard
	}
	c.backend.ObserveRead(&c.request, response.Cause, start, response.Err)
	if response.Err != nil {
		return c.backend.Failures.Refuse(response.Err)
	}
	if err := c.transaction.block.AddWatches(words[1:], response.Result); err != nil {
		return err
	}
	return c.transaction.reserveBlockMemory()
}

func runUnwatch(c *connection, _ [][]byte) error {
	if !c.transaction.isOpen {
		c.transaction.discardWatches(nil)
	}
	return c.replyOK()
}

func runMulti(c *connection, _ [][]byte) error {
	c.transaction.isOpen = true
	return c.replyOK()
}

func runDiscard(c *connection, _ [][]byte) error {
	if !c.transaction.isOpen {
		return spec.Error("ERR DISCARD without MULTI")
	}
	c.transaction.reset()
	return c.replyOK()
}

func runExec(c *connection, _ [][]byte) error {
	if !c.transaction.isOpen {
		return spec.Error("ERR EXEC without MULTI")
	}
	state := c.transaction
	c.transaction.reset()
	request := state.block.Finish(c.session.protocol)
	request.Deadline = c.computeDeadline()
	if state.failedShards != nil && request.Shard != "" && !slices.Contains(state.failedShards, maphash.String(nameSeed, request.Shard)) {
		state.watchErr = nil
	}
	switch {
	case state.refusal != nil:
		return state.refusal
	case state.hasFailed:
		return spec.Error("EXECABORT Transaction discarded because of previous errors.")
	case state.grant.isRevoked():
		return errRevokedInBlock
	case state.expectsCaching:
		return spec.Error("EXECABORT Transaction discarded because client-side caching is not supported.")
	case failure.HasCode(state.watchErr, failure.Unavailable):
		return c.backend.Failures.Refuse(errWatchFailed)
	case state.watchErr != nil:
		return spec.Errorf("EXECABORT Transaction discarded because WATCH failed: %v", state.watchErr)
	case c.mayPrefixResult(request.Payload):
		return c.executeWithPrefixes(&request, false)
	case request.Shard == "":
		c.replies, _ = command.Machine{}.Read(nil, 0, request.Payload, c.replies)
	default:
		return c.execute(&request, false)
	}
	return nil
}

// expireIdleWatches frees many watched keys after stallTimeout without input. Closing the connection would let ioredis send
// the block on a new one.
func expireIdleWatches(c *connection) {
	c.awaitInput(stallTimeout)
	if c.reader.Buffered() == 0 {
		c.transaction.discardWatches(spec.Errorf("ERR the connection sent nothing for %v with over %d bytes of watched keys", stallTimeout, budget.SmallItemBytes))
	}
}
