package server

import (
	"hash/maphash"
	"slices"
	"strings"

	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// maxFailedShardCount limits transactionState.failedShards.
const maxFailedShardCount = 128

var nameSeed = maphash.MakeSeed()

// transactionState is a connection's state from WATCH or MULTI to EXEC.
type transactionState struct {
	block command.Transaction
	// isOpen is set between MULTI and EXEC.
	isOpen bool
	// hasFailed makes EXEC fail, because a command of the block was refused.
	hasFailed bool
	// watchErr, unless it is nil, makes EXEC fail, because a key is not watched as the client asked. A conflict would
	// wrongly imply that no block with the same ONCE token has run.
	watchErr error
	// failedShards, unless it is nil, holds the hashes of the only shards to which watchErr applies. Libraries return a
	// connection to their pool without UNWATCH if its first WATCH has failed.
	failedShards []uint64
	// expectsCaching makes the next EXEC fail, so that a client that ignores the refusal of CLIENT CACHING caches nothing.
	expectsCaching bool
	reservedBytes  int
}

func (t *transactionState) followsWatch() bool { return t.block.HasWatches() || t.watchErr != nil }

func (c *connection) resetTransaction() {
	c.server.memory.add(-c.transaction.reservedBytes)
	c.transaction = transactionState{}
}

// reserveBlockMemory counts the block's growth against the memory budget.
func (c *connection) reserveBlockMemory() error {
	size := c.transaction.block.Size()
	if !c.server.memory.admits(size) {
		return c.server.newFailure(codeUnavailable, errNoMemory)
	}
	c.server.memory.add(size - c.transaction.reservedBytes)
	c.transaction.reservedBytes = size
	return nil
}

// queueInBlock completes the addition of a command to the block, whose outcome was err.
func (c *connection) queueInBlock(err error) error {
	if err == nil && !c.transaction.hasFailed {
		err = c.reserveBlockMemory()
	}
	if err != nil || c.transaction.hasFailed {
		c.discardBlock()
	}
	if err == nil {
		c.replies = resp.AppendSimple(c.replies, "QUEUED")
	}
	return err
}

// discardBlock frees a block that can no longer be executed.
func (c *connection) discardBlock() {
	c.server.memory.add(-c.transaction.reservedBytes)
	c.transaction.block, c.transaction.reservedBytes = command.Transaction{}, 0
}

// watchKeys reads the keys' versions, which the shard compares when it executes the block.
func (c *connection) watchKeys(spec *command.Spec, words [][]byte) error {
	if !spec.AcceptsCount(len(words)) {
		return command.NewArityError(spec.Name)
	}
	if err := c.checkWatchAllowed(); err != nil {
		c.discardWatches(err)
		return err
	}
	state, isFirst := &c.transaction, !c.transaction.followsWatch()
	if err := c.addWatches(spec, words); err != nil {
		c.discardWatches(err)
		if isFirst && len(words) <= maxFailedShardCount {
			for _, key := range words[1:] {
				state.failedShards = append(state.failedShards, maphash.String(nameSeed, command.FindShardName(key)))
			}
		}
		return err
	}
	return c.replyOK()
}

// discardWatches frees the watched keys, and makes the next EXEC fail unless err is nil.
func (c *connection) discardWatches(err error) {
	c.discardBlock()
	c.transaction.watchErr, c.transaction.failedShards = err, nil
}

func (c *connection) addWatches(spec *command.Spec, words [][]byte) error {
	c.waitForEarlierCommands()
	if err := spec.Encode(&c.request, c.protocol, words); err != nil {
		return err
	}
	c.request.Deadline = c.receiptTime.Add(c.server.config.Deadline)
	response := c.readNow(c.detachRequest(&c.request))
	if response.Err != nil {
		return c.server.newFailure(codeUnavailable, response.Err)
	}
	if err := c.transaction.block.AddWatches(words[1:], response.Result); err != nil {
		return err
	}
	return c.reserveBlockMemory()
}

func (c *connection) runUnwatch([][]byte) error {
	if !c.transaction.isOpen {
		c.discardWatches(nil)
	}
	return c.replyOK()
}

func (c *connection) runMulti([][]byte) error {
	c.transaction.isOpen = true
	return c.replyOK()
}

func (c *connection) runDiscard([][]byte) error {
	if !c.transaction.isOpen {
		return command.Error("ERR DISCARD without MULTI")
	}
	c.resetTransaction()
	return c.replyOK()
}

func (c *connection) runExec([][]byte) error {
	if !c.transaction.isOpen {
		return command.Error("ERR EXEC without MULTI")
	}
	state := c.transaction
	c.resetTransaction()
	request := state.block.Finish(c.protocol)
	if state.failedShards != nil && request.Shard != "" && !slices.Contains(state.failedShards, maphash.String(nameSeed, request.Shard)) {
		state.watchErr = nil
	}
	switch {
	case state.hasFailed:
		return command.Error("EXECABORT Transaction discarded because of previous errors.")
	case state.expectsCaching:
		return command.Error("EXECABORT Transaction discarded because client-side caching is not supported.")
	case state.watchErr != nil && strings.HasPrefix(state.watchErr.Error(), codeUnavailable):
		return c.server.newFailure(codeUnavailable, errWatchFailed)
	case state.watchErr != nil:
		return command.Errorf("EXECABORT Transaction discarded because WATCH failed: %v", state.watchErr)
	case request.Shard == "":
		c.replies, _ = command.Machine{}.Read(nil, 0, request.Payload, c.replies)
	default:
		request.Deadline = c.receiptTime.Add(c.server.config.Deadline)
		return c.execute(&request, false)
	}
	return nil
}

// expireIdleWatches frees many watched keys after stallTimeout without input. Closing the connection would let ioredis send
// the block on a new one.
func (c *connection) expireIdleWatches() {
	if c.awaitInput(stallTimeout); c.reader.Buffered() == 0 {
		c.discardWatches(command.Errorf("ERR the connection sent nothing for %v with over %d bytes of watched keys", stallTimeout, smallItemBytes))
	}
}
