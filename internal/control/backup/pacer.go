package backup

import (
	"slices"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
)

const (
	// A chunk holds about chunkDuration of its link's budget, which is how long it can delay other traffic.
	chunkDuration = 10 * time.Millisecond
	minChunkBytes = 4 << 10
	maxChunkBytes = 256 << 10
	// maxWindowCount and maxWindowBytes bound the chunks of one transfer that are under way.
	maxWindowCount = 64
	maxWindowBytes = 8 << 20
	// maxWaiterCount bounds the permits that wait for one link.
	maxWaiterCount = 1 << 14
	permitTimeout  = 30 * time.Second
	// creationLinkBytes is about what the creation of a shard sends on one link.
	creationLinkBytes = 1 << 10
)

func computeChunkBytes(bytesPerSecond float64) int {
	return int(min(max(bytesPerSecond*chunkDuration.Seconds(), minChunkBytes), maxChunkBytes))
}

// computeWindowCount lets a transfer start slowly, so that a small shard reserves little.
func computeWindowCount(completedCount, chunkBytes int) int {
	return min(2*completedCount+2, maxWindowCount, maxWindowBytes/chunkBytes)
}

type waiter struct {
	missingBytes int
	done         func()
}

// pacer grants the bulk budget of one link in order of arrival. It shares that budget with staging.
type pacer struct {
	// link is nil within this node's region, where nothing is paced.
	link    *bandwidth.Link
	waiters []waiter
	timer   eventloop.Timer
}

func (s *Service) findPacer(region string) *pacer {
	p := s.pacers[region]
	if p == nil {
		p = &pacer{}
		if region != s.config.Topology.Self().Region {
			p.link = s.config.Staging.Link(region)
		}
		p.timer, s.pacers[region] = s.config.Loop.NewTimer(p.grant), p
	}
	return p
}

func (p *pacer) computeChunkBytes() int {
	if p.link == nil {
		return maxChunkBytes
	}
	return computeChunkBytes(p.link.Rate())
}

// estimateChunkBytes returns the size of the first loads of a shard, before its members have reported their budgets.
func (s *Service) estimateChunkBytes(config *shard.Config) int {
	chunkBytes := maxChunkBytes
	for _, member := range config.Members {
		chunkBytes = min(chunkBytes, s.findPacer(member.Region).computeChunkBytes())
	}
	return chunkBytes
}

// acquire calls done once byteCount bytes may be sent to this node, and never within the call.
func (p *pacer) acquire(byteCount int, done func()) {
	if p.waiters = append(p.waiters, waiter{missingBytes: byteCount, done: done}); len(p.waiters) == 1 {
		p.timer.Reset(0)
	}
}

// correct accounts for a message that was excessBytes larger than what was acquired for it, or smaller if negative.
func (p *pacer) correct(excessBytes int) {
	if p.link != nil {
		p.link.Charge(excessBytes)
	}
}

func (p *pacer) grant() {
	for len(p.waiters) > 0 {
		first := &p.waiters[0]
		for p.link != nil && first.missingBytes > 0 {
			grantedBytes, retryAfter := p.link.Reserve(first.missingBytes, bandwidth.UrgencyBackground)
			if grantedBytes == 0 {
				p.timer.Reset(retryAfter)
				return
			}
			// Each transfer has a window of its own.
			p.link.Complete(grantedBytes)
			first.missingBytes -= grantedBytes
		}
		done := first.done
		p.waiters = p.waiters[1:]
		done()
	}
}

// paceCreation keeps the unpaced messages of many concurrent creations within the budget of every link.
func (s *Service) paceCreation(done func(error)) {
	regions := s.config.Topology.Regions()
	operation.RunConcurrently(len(regions), func(index int, done func(error)) {
		s.findPacer(regions[index]).acquire(creationLinkBytes, func() { done(nil) })
	}, done)
}

func (s *Service) servePermit(message peer.Message, reply func([]byte)) {
	var permit Permit
	if permit.UnmarshalVT(message.Payload) != nil || !slices.Contains(s.config.Topology.Regions(), permit.Region) {
		return
	}
	if p := s.findPacer(permit.Region); len(p.waiters) < maxWaiterCount {
		byteCount := int(min(permit.ByteCount, peer.MaxPayloadBytes))
		p.acquire(byteCount, func() {
			if permit.IsReplicated && p.link != nil {
				p.link.ExpectReplication(byteCount)
			}
			reply(peer.Marshal(&Permit{ByteCount: uint64(p.computeChunkBytes())}))
		})
	}
}
