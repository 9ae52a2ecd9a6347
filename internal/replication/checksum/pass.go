package checksum

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A comparison or a poll is tried maxAttemptCount times, retryInterval apart.
	maxAttemptCount = 4
	retryInterval   = time.Second
	callTimeout     = digestTimeout + 2*time.Second
	pollInterval    = 250 * time.Millisecond
	pollTimeout     = 3 * time.Second
)

// startPass makes every member scan its records at one index, and then calls finishPass.
func (c *check) startPass() {
	c.comparison, c.report.CheckedBytes = nil, 0
	c.requestComparison(1)
}

func (c *check) requestComparison(attempt int) {
	s := c.service
	s.config.Resolve(c.request.Name, c.id, attempt > 1, func(id shard.ID, leader topology.NodeID, err error) {
		if errors.Is(err, ErrNoShard) {
			delete(s.divergent, c.request.Name)
			c.finish(adminapi.CheckIncomplete, "the shard was dropped")
			return
		}
		if err != nil {
			c.receiveComparison(attempt, &Comparison{})
			return
		}
		request := &DigestRequest{ShardId: uint64(id), BytesPerSecond: c.bytesPerSecond, ScanId: c.scanID}
		s.compare.Call(leader, peer.ClassReplication, peer.Marshal(request), callTimeout, func(reply []byte, _ error) {
			c.receiveComparison(attempt, decodeComparison(reply))
		})
	})
}

func (c *check) receiveComparison(attempt int, comparison *Comparison) {
	digestCount := len(comparison.Digests)
	if digestCount > 0 {
		c.id = comparison.Config.ShardID()
	}
	switch {
	case slices.ContainsFunc(comparison.Digests, (*Digest).needsSumEpoch):
		c.beginSumEpoch(comparison, &SettingsUpdate{})
	case attempt < maxAttemptCount && (digestCount == 0 || slices.ContainsFunc(comparison.listMissingMembers(), c.awaitsMember)):
		c.service.runAfter(retryInterval, func() { c.requestComparison(attempt + 1) })
	case digestCount == 0:
		c.finish(adminapi.CheckIncomplete, "no leader of the shard answers")
	default:
		c.awaitScans(comparison)
	}
}

// awaitsMember reports whether the comparison is repeated if member has not answered. A promotion usually replaces a lost
// voter, and would hold one of maxVerifierCheckCount slots during those attempts.
func (c *check) awaitsMember(member *shard.Member) bool {
	return !c.isForPromotion || c.service.config.Topology.Health(member.Node()) != topology.Lost
}

// awaitScans completes the digests of comparison, and drops those whose scan is lost.
func (c *check) awaitScans(comparison *Comparison) {
	pendingCount := len(comparison.Digests)
	for index, digest := range slices.Clone(comparison.Digests) {
		c.pollScan(comparison.Config.FindReplica(digest.ReplicaId).Node(), digest, 1, func(complete *Digest) {
			comparison.Digests[index] = complete
			if pendingCount--; pendingCount == 0 {
				comparison.Digests = slices.DeleteFunc(comparison.Digests, func(digest *Digest) bool { return digest == nil })
				c.service.stats.CheckedBytes += c.report.CheckedBytes
				c.finishPass(comparison)
			}
		})
	}
}

// pollScan calls done with the complete successor of digest, or with nil.
func (c *check) pollScan(node topology.NodeID, digest *Digest, attempt int, done func(*Digest)) {
	if digest == nil || attempt > maxAttemptCount {
		done(nil)
		return
	}
	c.report.CheckedBytes, c.report.SizeBytes = max(c.report.CheckedBytes, digest.ScannedBytes), digest.UserBytes
	if digest.IsComplete {
		done(digest)
		return
	}
	c.service.runAfter(pollInterval, func() {
		c.service.poll.Call(node, peer.ClassReplication, peer.Marshal(&DigestRequest{ScanId: c.scanID}), pollTimeout, func(reply []byte, err error) {
			if err != nil {
				c.pollScan(node, digest, attempt+1, done)
			} else {
				c.pollScan(node, decodeDigest(reply, digest.ReplicaId), 1, done)
			}
		})
	})
}
