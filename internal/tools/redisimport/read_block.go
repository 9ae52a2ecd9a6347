package redisimport

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A full Redis 7.0 queues no command in MULTI, but runs an empty block. Reads between WATCH and such a block are atomic if it succeeds.

// needsWatchedBlocks reports whether the source can refuse the reads of a block.
func (i sourceInfo) needsWatchedBlocks() bool {
	return i.hasMemoryLimit() && strings.HasPrefix(i["redis_version"], "7.0.")
}

// runBlocks returns the replies to the commands of each block, which it runs atomically. A block reads only the key of its first command.
// The reply to its last command can be an error.
func (s *source) runBlocks(ctx context.Context, blocks ...[][]any) ([]any, error) {
	results, isWatched := make([]any, len(blocks)), s.info.needsWatchedBlocks()
	var commands [][]any
	for _, block := range blocks {
		commands = appendBlock(commands, block, isWatched)
	}
	replies, err := s.sendPipeline(ctx, commands)
	for index := 0; index < len(blocks) && err == nil; index++ {
		commandCount := len(appendBlock(nil, blocks[index], isWatched))
		if isWatched {
			results[index], err = s.completeWatchedBlock(ctx, commands[:commandCount], replies[:commandCount])
		} else {
			results[index], err = replies[commandCount-1], s.checkReplies(commands[:commandCount], replies[:commandCount])
		}
		commands, replies = commands[commandCount:], replies[commandCount:]
	}
	return results, err
}

func appendBlock(commands, block [][]any, isWatched bool) [][]any {
	if isWatched {
		return append(append(append(commands, []any{"watch", block[0][1]}), block...), []any{"multi"}, []any{"exec"})
	}
	return append(append(append(commands, []any{"multi"}), block...), []any{"exec"})
}

// completeWatchedBlock returns the replies to the reads among commands, and repeats those while their key changes.
func (s *source) completeWatchedBlock(ctx context.Context, commands [][]any, replies []any) (result any, err error) {
	endIndex := len(commands) - 2
	for readCount := 1; err == nil; readCount++ {
		checked := slices.Clone(replies)
		checked[endIndex-1] = nil
		if err = s.checkReplies(commands, checked); err != nil || replies[len(replies)-1] != nil {
			return replies[1:endIndex], err
		}
		if readCount == maxReadCount {
			return nil, s.wrapError(fmt.Errorf("key %.200q changed during each of %d reads: stop its writers", commands[0][1], maxReadCount))
		}
		replies, err = s.sendPipeline(ctx, commands)
	}
	return nil, err
}
