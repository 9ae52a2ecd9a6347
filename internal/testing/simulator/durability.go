package simulator

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

// volume is a disk, with the applied index of each of its replicas when they were last seen.
type volume struct {
	disk
	appliedIndexes map[shard.ID]uint64
	// nodeIDs lists the ids that have run on it.
	nodeIDs []topology.NodeID
}

func (v *volume) takeSnapshot(random *rand.Rand) *volume {
	return &volume{disk: v.crashClone(random), nodeIDs: slices.Clone(v.nodeIDs)}
}

// damage records the volumes that a run has wiped or rolled back.
type damage struct {
	hosts       []*host
	count       int
	hasRollback bool
	// mayHaveLostEntry reports that several hosts were damaged while no other volume had applied some entry, or
	// that the operator has accepted a loss.
	mayHaveLostEntry bool
	// orphanedHosts have taken a new node id on an intact volume.
	orphanedHosts []*host
}

func (s *simulation) observeAppliedIndex(id shard.ID, index uint64) {
	s.highestIndexes[id], s.durableIndexes[id] = max(s.highestIndexes[id], index), max(s.durableIndexes[id], index)
}

// recordAppliedIndexes updates the volumes of the running nodes.
func (s *simulation) recordAppliedIndexes() {
	for _, h := range s.hosts {
		if h.process == nil || h.engine == nil {
			continue
		}
		if h.volume.appliedIndexes == nil {
			h.volume.appliedIndexes = map[shard.ID]uint64{}
		}
		clear(h.volume.appliedIndexes)
		for _, status := range h.process.listStatuses() {
			id := status.Config.ShardID()
			s.observeAppliedIndex(id, status.AppliedIndex)
			// An installation may not be durable yet.
			if !h.process.services.Staging.IsInstalling(id) {
				h.volume.appliedIndexes[id] = status.AppliedIndex
			}
		}
	}
}

// admitDamage records the wipe or the rollback of h's volume, unless that could justify a wrong answer. Wipes alone never
// do, and neither does damage to one host. Otherwise another volume must have every applied entry.
func (s *simulation) admitDamage(h *host, isRollback bool) bool {
	s.recordAppliedIndexes()
	next := s.damage
	next.count++
	next.hasRollback = next.hasRollback || isRollback
	if !slices.Contains(next.hosts, h) {
		next.hosts = append(next.hosts, h)
	}
	for id, index := range s.highestIndexes {
		isHeld := slices.ContainsFunc(s.hosts, func(other *host) bool { return other != h && other.volume.appliedIndexes[id] >= index })
		next.mayHaveLostEntry = next.mayHaveLostEntry || !isHeld && len(next.hosts) > 1
	}
	if next.count > s.plan.MaxDamageCount || next.hasRollback && next.mayHaveLostEntry {
		return false
	}
	s.tracef("FAULT damages the volume of %s, rollback %t", h, isRollback)
	if s.damage = next; next.hasRollback && len(next.hosts) > 1 {
		// A leader and its voter can both forget a term in which nothing was applied.
		maps.DeleteFunc(s.oracle.leaders, func(term shardPoint, leader topology.NodeID) bool {
			return slices.Contains(next.hosts, s.hostsByNode[leader]) && s.hasOtherDamagedVoter(term.id, leader)
		})
	}
	return true
}

// hasOtherDamagedVoter reports whether a node other than leader has been a voter of the shard on a damaged host.
func (s *simulation) hasOtherDamagedVoter(id shard.ID, leader topology.NodeID) bool {
	isDamaged := func(node topology.NodeID) bool { return slices.Contains(s.damage.hosts, s.hostsByNode[node]) }
	for generation, config := range s.oracle.configs {
		if generation.id == id && slices.ContainsFunc(config.ListVoterNodes(leader), isDamaged) {
			return true
		}
	}
	return false
}

// lowerDurableIndexes gives up the entries that no remaining volume is known to have.
func (s *simulation) lowerDurableIndexes() {
	s.recordAppliedIndexes()
	for id := range s.durableIndexes {
		s.durableIndexes[id] = 0
		for _, h := range s.hosts {
			if s.durableIndexes[id] = max(s.durableIndexes[id], h.volume.appliedIndexes[id]); h.unmounted != nil {
				s.durableIndexes[id] = max(s.durableIndexes[id], h.unmounted.appliedIndexes[id])
			}
		}
	}
}

// checkDurability ends a run that damaged the volumes of several hosts, and so may have cost shards their quorum. Each shard must
// either serve, or yield a salvage with every write that an intact volume had.
func (s *simulation) checkDurability() {
	const recoveryTime = 15 * time.Second
	s.isActive, s.injectsFaults = false, false
	s.endFaults(nil)
	s.tracef("PHASE durability")
	isServed := make([]bool, s.plan.ShardCount)
	for end := s.world.Now() + recoveryTime; s.world.Now() < end && s.err == nil; s.runFor(time.Second) {
		for index := range isServed {
			if node := pickRandom(s, s.hosts).process; node.isServing() {
				s.issueWrite(node, history.Key{Shard: uint32(index)}, func(isSuccess bool) { isServed[index] = isSuccess })
			}
		}
	}
	s.runFor(2 * clientDeadline)
	s.isSalvaging = true
	for index := range isServed {
		if expectedCount := s.oracle.countWrites(uint32(index), s.durableIndexes); !isServed[index] && expectedCount > 0 && s.err == nil {
			s.coverage["salvage"]++
			s.requireSalvage(formatShardName(uint32(index)), expectedCount)
		}
	}
	for _, h := range s.hosts {
		s.verifyReplicas(h.process)
	}
	s.checkOperations(false)
}

func (s *simulation) requireSalvage(name string, expectedCount uint64) {
	var failures []string
	for _, h := range s.hosts {
		writeCount, err := s.salvageShard(h.process, name)
		if err == nil && writeCount >= expectedCount {
			return
		}
		failures = append(failures, fmt.Sprintf("%s salvaged %d: %v", h, writeCount, err))
	}
	s.failf("erased data: shard %s does not serve, and no salvage has the %d writes that an intact volume had: %q", name, expectedCount, failures)
}

// salvageShard returns the number of writes in the records that a salvage through node yields.
func (s *simulation) salvageShard(node *process, name string) (writeCount uint64, err error) {
	download, err := node.services.Lifecycle.NewOperator(node).Salvage(name)
	if err != nil {
		return 0, err
	}
	defer download.Close()
	for err == nil {
		var records []byte
		if records, err = download.ReadRecords(); err == nil {
			err = shard.VisitRecords(records, func(key, value []byte) {
				if key[0] == recordWriteCount {
					writeCount = decodeWord(value, 0)
				}
			})
		}
	}
	if errors.Is(err, io.EOF) {
		return writeCount, nil
	}
	return 0, err
}

// Wait implements operation.Runner.
func (p *process) Wait(ready <-chan struct{}) error {
	isReady := func() bool {
		select {
		case <-ready:
			return true
		default:
			return false
		}
	}
	if !p.simulation.world.RunUntil(convergenceTimeout, isReady) {
		return fmt.Errorf("a step of an operation took more than %v", convergenceTimeout)
	}
	return nil
}
