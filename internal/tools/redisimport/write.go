package redisimport

import (
	"context"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/redis/spec"
)

const (
	// These limit a block of several commands. They usually keep it below the work limit, and short enough for a slow link.
	maxBlockBytes, maxBlockWeight, maxBlockCommandCount = 1 << 20, 20_000, spec.MaxBlockCommands - 10
	// complexCommandWeight is the weight of a command that changes several records for one element.
	complexCommandWeight = 5
	// expiringFieldWeight covers the path of the expiry tree that each such field rewrites. A key under its own name must not
	// reach the work limit, because its block would be applied in part.
	expiringFieldWeight = 40
)

// block holds the commands of one MULTI block.
type block struct {
	commands          []command
	byteCount, weight int
	// condition is a REQUIRE command, or nil.
	condition []any
}

// canAdd reports whether b stays within the limits with the commands of other.
func (b *block) canAdd(other *block) bool {
	return b.byteCount+other.byteCount <= maxBlockBytes && b.weight+other.weight <= maxBlockWeight && len(b.commands)+len(other.commands) <= maxBlockCommandCount
}

func (b *block) addBlock(other *block) {
	b.commands, b.byteCount, b.weight = append(b.commands, other.commands...), b.byteCount+other.byteCount, b.weight+other.weight
}

func newBlock(key string, commands ...command) *block {
	b := &block{commands: commands}
	for _, added := range commands {
		added.words[added.keyIndex] = key
		b.byteCount, b.weight = b.byteCount+added.byteCount+len(key), b.weight+added.weight
	}
	return b
}

// sendBlock continues a block that reaches the work limit in further blocks. The refused commands have changed nothing.
func (t Target) sendBlock(ctx context.Context, sent *block) error {
	for remaining := sent.commands; ; {
		pipeline, results := t.Client.TxPipeline(), make([]*redis.Cmd, len(remaining))
		if sent.condition != nil {
			pipeline.Do(ctx, sent.condition...)
		}
		for index, added := range remaining {
			results[index] = pipeline.Do(ctx, added.words...)
		}
		_, err := pipeline.Exec(ctx)
		index := slices.IndexFunc(results, func(result *redis.Cmd) bool { return result.Err() != nil })
		if index <= 0 || !redis.HasErrorPrefix(results[index].Err(), "request reads and writes more than the limit") {
			return err
		}
		remaining = remaining[index:]
	}
}

// rangeWriter writes the keys of one range. No key is ever visible in part: a small one is written in one block, with others, and
// a large one is built under a temporary name.
type rangeWriter struct {
	target     Target
	checkpoint *checkpoint
	progress   *Progress
	shard      string
	// replacesKeys allows overwriting existing keys.
	replacesKeys bool
	// pending holds pendingKeyCount small keys, those of pendingKeys.
	pending         block
	pendingKeys     keyInterval
	pendingKeyCount int64
}

// newKeyStart returns the command that precedes those that create key.
func (w *rangeWriter) newKeyStart(key string) *block {
	if w.replacesKeys {
		return newBlock(key, newCommand("del"))
	}
	return newBlock(key, newCommand("require", "absent"))
}

type convertFunction func(context.Context, *sourceValue, func(command) error) (exists bool, err error)

func (w *rangeWriter) writeKey(ctx context.Context, value *sourceValue, convert convertFunction) error {
	small := w.newKeyStart(value.key)
	var large *largeKeyWriter
	exists, err := convert(ctx, value, func(added command) error {
		if large != nil {
			return large.addCommand(added)
		}
		next := newBlock(value.key, added)
		if small.canAdd(next) {
			small.addBlock(next)
			return nil
		}
		var err error
		large, err = w.startLargeKey(ctx, value.kind.isOrdered, append(small.commands[1:], added))
		return err
	})
	switch {
	case large != nil:
		return large.finish(ctx, value, exists, err)
	case err != nil || !exists:
		return err
	case value.expiryMs > 0:
		small.addBlock(newBlock(value.key, newExpiryCommand(value)))
	}
	if !w.pending.canAdd(small) {
		err = w.flush(ctx)
	}
	if w.pendingKeyCount == 0 {
		w.pendingKeys.first = value.key
	}
	w.pending.addBlock(small)
	w.pendingKeys.last = value.key
	w.pendingKeyCount++
	return err
}

func newExpiryCommand(value *sourceValue) command {
	added := newCommand("pexpireat", value.expiryMs)
	added.weight = complexCommandWeight
	return added
}

func (w *rangeWriter) flush(ctx context.Context) error {
	if w.pendingKeyCount == 0 {
		return nil
	}
	w.pending.addBlock(w.newReceipt(w.pendingKeys))
	if err := w.commitBlock(ctx, &w.pending); err != nil {
		return err
	}
	w.progress.keyCount.Add(w.pendingKeyCount)
	w.pending, w.pendingKeyCount = block{}, 0
	return nil
}

func (w *rangeWriter) commitBlock(ctx context.Context, sent *block) error {
	if len(sent.commands) == 0 {
		return nil
	} else if err := w.target.sendBlock(ctx, sent); err != nil {
		return fmt.Errorf("write to shard %q: %w", w.shard, err)
	}
	for _, added := range sent.commands {
		w.progress.byteCount.Add(int64(added.byteCount))
	}
	return nil
}
