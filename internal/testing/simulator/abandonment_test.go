package simulator

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// interruptReplacement restarts h on an empty disk, and kills it again while it joins, so that no witness may confirm its next boot.
func (s *simulation) interruptReplacement(h *host) {
	s.startEmptyDisk(&fault{targets: []*host{h}})
	var killOnceAdmitted func()
	killOnceAdmitted = func() {
		if len(h.process.services.Topology.Nodes()) == 0 {
			s.world.After(s.world.RandomDuration(20*time.Millisecond), killOnceAdmitted)
			return
		}
		s.stopIfRunning(h)
		s.world.After(time.Second, func() { s.startIfAllowed(h) })
	}
	killOnceAdmitted()
}

// Random faults make a node give up an unverifiable id in about one seed of 3,000.
func TestInterruptedReplacements(t *testing.T) {
	var abandonedVoterCount atomic.Int64
	t.Cleanup(func() {
		if *seedCount >= 200 && abandonedVoterCount.Load() == 0 {
			t.Error("no node with a voter gave up its id")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(Options{Seed: seed, Trace: selectTrace(seed)})
			s.plan.Faults, s.plan.FaultInterval, s.plan.InterceptionInterval, s.plan.TriggerShare = nil, 0, 0, 0
			s.plan.RepairAfterSeconds, s.plan.MaxDamageCount, s.plan.FaultPhase = quickRepairSeconds, 20, 30*time.Second
			// Rare requests to many shards keep creating shards, in which the new ids vote.
			s.plan.ShardCount, s.plan.RequestInterval = 24, 500*time.Millisecond
			s.operatorStartTime = s.plan.FaultPhase
			s.world.After(8*time.Second, func() {
				for _, index := range s.random.Perm(len(s.hosts))[:2] {
					s.interruptReplacement(s.hosts[index])
				}
			})
			if s.runPhases(); s.err != nil {
				t.Error(s.err)
			}
			abandonedVoterCount.Add(int64(s.coverage["abandoned_voter"]))
		})
	}
}

// selectTrace returns standard output for the seed of -trace-seed, and otherwise nil.
func selectTrace(seed uint64) io.Writer {
	if seed == *traceSeed {
		return os.Stdout
	}
	return nil
}
