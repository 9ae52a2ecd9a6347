package router

import (
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// blockCheckInterval is how often a node lists its long blocked reads to the nodes at which they wait. Those refuse the reads
// that they do not have, because the attempt or its reply was lost.
const blockCheckInterval = 2 * time.Second

// attemptKey identifies an attempt of any node.
type attemptKey struct {
	boot topology.BootID
	id   uint64
}

func (r *Router) scheduleBlockCheck() {
	if !r.isBlockCheckScheduled {
		r.isBlockCheckScheduled = true
		r.blockCheckTimer.Reset(blockCheckInterval)
	}
}

func (r *Router) checkLongBlocks() {
	r.isBlockCheckScheduled = false
	var paths []path
	idsByPath, now := make(map[path][]uint64), r.loop.Now()
	for _, state := range r.activeShards {
		for _, op := range state.reads {
			sent := op.current
			if !op.isLongBlock() || sent == nil || sent.id == 0 {
				continue
			}
			r.scheduleBlockCheck()
			if now < sent.timeoutAt.Add(-op.request.BlockFor) {
				continue // The attempt may still be on its way.
			}
			if idsByPath[sent.path] == nil {
				paths = append(paths, sent.path)
			}
			idsByPath[sent.path] = append(idsByPath[sent.path], sent.id)
		}
	}
	for _, via := range paths {
		r.sendBlockCheck(via, idsByPath[via])
	}
}

// sendBlockCheck modifies ids.
func (r *Router) sendBlockCheck(via path, ids []uint64) {
	slices.Sort(ids)
	for index := len(ids) - 1; index > 0; index-- {
		ids[index] -= ids[index-1]
	}
	message := &Attempt{BlockedIdDeltas: ids}
	if via.nextHop != via.target {
		message.RelayTo = uint64(via.target)
	}
	r.config.Network.Send(via.nextHop, peer.ClassRead, kindAttempt, peer.Marshal(message))
}

// trackLongBlock returns a replacement for done, and records a long blocked read until that is called.
func (s *server) trackLongBlock(key attemptKey, read *Read, done func(shard.Outcome, []byte)) func(shard.Outcome, []byte) {
	if int64(read.BlockForMs) <= maxUnwatchedBlock.Milliseconds() {
		return done
	}
	s.longBlocks[key] = struct{}{}
	return func(outcome shard.Outcome, result []byte) {
		delete(s.longBlocks, key)
		done(outcome, result)
	}
}

func (s *server) refuseUnknownBlocks(boot topology.BootID, address replyAddress, idDeltas []uint64) {
	for _, delta := range idDeltas {
		address.id += delta
		if _, isWaiting := s.longBlocks[attemptKey{boot, address.id}]; !isWaiting {
			s.sendReply(address, shard.OutcomeUnknown, nil)
		}
	}
}
