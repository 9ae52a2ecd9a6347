package backup

import (
	"slices"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
)

const (
	// maxWaiterCount bounds the permits that wait for one link.
	maxWaiterCount = 1 << 14
	// creationLinkBytes is about what the creation of a shard sends on one link.
	creationLinkBytes = 1 << 10
)

// findBudget returns the queue for the bulk budget from region, which is unlimited within this node's region.
func (s *Service) findBudget(region string) *bandwidth.Queue {
	if s.budgets[region] == nil {
		var link *bandwidth.Link
		if region != s.config.Topology.Self().Region {
			link = s.config.Staging.Link(region)
		}
		s.budgets[region] = bandwidth.NewQueue(s.config.Loop, link)
	}
	return s.budgets[region]
}

// estimateChunkBytes returns the size of the first loads of a shard, before its members have reported their budgets.
func (s *Service) estimateChunkBytes(config *shard.Config) int {
	chunkBytes := bandwidth.MaxGrantBytes
	for _, member := range config.Members {
		chunkBytes = min(chunkBytes, s.findBudget(member.Region).GrantBytes())
	}
	return chunkBytes
}

// paceCreation keeps the unpaced messages of many concurrent creations within the budget of every link.
func (s *Service) paceCreation(done func(error)) {
	regions := s.config.Topology.Regions()
	operation.RunConcurrently(len(regions), func(index int, done func(error)) {
		s.findBudget(regions[index]).Acquire(creationLinkBytes, func() { done(nil) })
	}, done)
}

func (s *Service) servePermit(message peer.Message, reply func([]byte)) {
	var permit Permit
	if permit.UnmarshalVT(message.Payload) != nil || !slices.Contains(s.config.Topology.Regions(), permit.Region) {
		return
	}
	if budget := s.findBudget(permit.Region); budget.WaiterCount() < maxWaiterCount {
		byteCount := int(min(permit.ByteCount, peer.MaxPayloadBytes))
		budget.Acquire(byteCount, func() {
			if permit.IsReplicated && permit.Region != s.config.Topology.Self().Region {
				s.config.Staging.Link(permit.Region).ExpectReplication(byteCount)
			}
			reply(peer.Marshal(&Permit{ByteCount: uint64(budget.GrantBytes())}))
		})
	}
}
