// Package simulator runs whole clusters of production nodes in virtual time, under random load, placement changes and
// faults, and checks their safety and their recovery. A seed determines a run. docs/internals/simulator.md describes its use.
package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

// Options select a run and its output. Only Seed and MixesVersions affect what happens in it.
type Options struct {
	Seed uint64
	// MixesVersions adds restarts with a next binary and with this one, and attempts to finalize.
	MixesVersions bool
	// Trace, if set, receives a line for every fault, change, client request and log record.
	Trace io.Writer
	// TraceShard adds a line to Trace for every message between the replicas of the shard with this name.
	TraceShard string
}

// Result describes a finished run.
type Result struct {
	Plan Plan
	// Err is the first violation, or nil.
	Err error
	// Fingerprint is a hash of every message and its time.
	Fingerprint uint64
	// RecoveryTime is how long the slowest shard took to accept a write after the faults had ended.
	RecoveryTime time.Duration
	Coverage     Coverage
}

// Coverage counts events, to show that runs reach the states that they are meant to test.
type Coverage map[string]int

type simulation struct {
	options Options
	plan    Plan
	cluster *virtualcluster.Cluster
	world   *virtualtime.World
	random  *rand.Rand
	trace   io.Writer
	regions []string
	hosts   []*host
	// joinAddresses holds the addresses of the first hosts. Running nodes see its updates, as they would those of DNS names.
	joinAddresses []string
	// hostsByNode also holds the node ids that hosts had before they lost their disks.
	hostsByNode map[topology.NodeID]*host

	faults         []*fault
	messageFaults  virtualtime.MessageFaults
	injectsFaults  bool
	allowsRestarts bool
	damage         damage
	// highestIndexes holds each shard's highest applied index, and durableIndexes one that no damage justifies losing.
	highestIndexes, durableIndexes map[shard.ID]uint64
	// isRecovering keeps a removed host from joining again, which counts as a restart.
	isRecovering bool
	// allowsRollbackWaits stops the recovery clock of a shard while the rollback detector reports a wait for the persistent fault.
	allowsRollbackWaits bool
	// A shard may await these members even without allowsRollbackWaits, because checkDisksConfirmed could not cover them.
	// uncheckedNodes began after it. uncheckedLearners belong to replicas that an accepted loss held back until the persistent fault.
	uncheckedNodes    []topology.NodeID
	uncheckedLearners map[shard.ID][]topology.NodeID
	// hasTriedToFinalize makes every host start the next binary.
	hasTriedToFinalize bool
	// isActive keeps the random requests, changes and faults going.
	isActive bool
	// operatorStartTime is the time before which no loss is accepted.
	operatorStartTime time.Duration
	// unverifiableIDs holds the node ids that were given up with redundancy.ErrUnverifiableID.
	unverifiableIDs []topology.NodeID
	// isSalvaging hides applied writes from the oracle, because a salvage also applies entries that never committed.
	isSalvaging bool
	// isLoadSuspended stops the random requests and changes for a while.
	isLoadSuspended bool
	// applyCount counts the entries that all replicas of clients' shards have applied.
	applyCount   int
	timeWorkload timeWorkload
	hotKeys      hotKeyWorkload

	oracle  *oracle
	history history.Log
	// recentBatches holds the last batches of shard messages, newest first. That one was sent at lastBatchTime.
	recentBatches [4]*virtualtime.Packet
	lastBatchTime time.Duration
	coverage      Coverage
	recoveryTime  time.Duration
	err           error
}

// Run simulates one seed.
func Run(options Options) Result {
	s := newSimulation(options)
	s.runPhases()
	return Result{Plan: s.plan, Err: s.err, Fingerprint: s.world.Fingerprint(), RecoveryTime: s.recoveryTime, Coverage: s.coverage}
}

func newSimulation(options Options) *simulation {
	random := rand.New(rand.NewPCG(options.Seed, 1))
	s := &simulation{
		options: options, plan: drawPlan(random), random: random, trace: options.Trace,
		hostsByNode: make(map[topology.NodeID]*host), oracle: newOracle(), coverage: make(Coverage),
		highestIndexes: make(map[shard.ID]uint64), durableIndexes: make(map[shard.ID]uint64),
	}
	s.plan.MaxClockError = drawClockError(options.Seed)
	if options.MixesVersions {
		// The Pebble engine of this binary refuses the next format.
		s.plan.UsesPebble, s.plan.Faults = false, append(s.plan.Faults, faultCrash)
	}
	for _, index := range random.Perm(len(netemu.DefaultRegions))[:s.plan.RegionCount] {
		s.regions = append(s.regions, netemu.DefaultRegions[index])
	}
	config := virtualtime.Config{
		Seed: options.Seed, RoundTrip: virtualcluster.FindDefaultRoundTrip, LinkMbitS: s.plan.LinkMbitS,
		RequireAddNode: true, OnFail: s.handleNodeFailure,
	}
	config.MaxWorkLatency[eventloop.QueueLog], config.MaxWorkLatency[eventloop.QueueApply] = s.plan.MaxSyncLatency, s.plan.MaxApplyLatency
	s.cluster = virtualcluster.New(s, config, virtualcluster.Options{EnablePlanner: s.plan.Policy != "", Configure: s.configureBoot})
	s.world = s.cluster.World
	s.world.SetFilter(s.filterPacket)
	return s
}

func (s *simulation) runPhases() {
	defer func() {
		if cause := recover(); cause != nil {
			s.failf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	s.tracef("plan %+v", s.plan)
	s.runInOrder(s.formCluster, s.injectFaults)
	if len(s.damage.hosts) <= 1 {
		s.runInOrder(s.chooseOverlap)
	}
	if s.mayLackQuorum() {
		s.runInOrder(s.checkDurability)
	} else {
		s.runInOrder(s.checkRecovery, s.checkConvergence, s.checkHistory)
	}
	if s.err != nil && s.trace != nil {
		s.traceReplicas()
	}
	for _, h := range s.hosts {
		s.closeEngine(h)
	}
}

func (s *simulation) runInOrder(phases ...func()) {
	for _, phase := range phases {
		if s.err == nil {
			phase()
		}
	}
}

// Helper implements virtualcluster.Reporter.
func (s *simulation) Helper() {}

// Fatalf implements virtualcluster.Reporter.
func (s *simulation) Fatalf(format string, arguments ...any) {
	s.failf(format, arguments...)
	panic(s.err)
}

// failf records a violation, which ends the run.
func (s *simulation) failf(format string, arguments ...any) {
	s.require(fmt.Errorf(format, arguments...))
}

func (s *simulation) require(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("at %s: %w", s.formatTime(), err)
		s.tracef("VIOLATION %v", err)
	}
}

func (s *simulation) runFor(duration time.Duration) {
	s.world.RunUntil(duration, func() bool { return s.err != nil })
}

// waitUntil runs until check returns nil. After timeout, the last error of check is a violation.
func (s *simulation) waitUntil(timeout time.Duration, check func() error) {
	const pollInterval = 100 * time.Millisecond
	for deadline := s.world.Now() + timeout; s.err == nil; s.runFor(pollInterval) {
		if err := check(); err == nil {
			return
		} else if s.world.Now() >= deadline {
			s.failf("timeout of %v: %w", timeout, err)
		}
	}
}

// repeat calls action at random times with this mean interval, while the simulation is active.
func (s *simulation) repeat(meanInterval time.Duration, action func()) {
	var step func()
	schedule := func() { s.world.After(time.Duration(s.random.ExpFloat64()*float64(meanInterval)), step) }
	step = func() {
		if s.isActive {
			action()
			schedule()
		}
	}
	if meanInterval > 0 {
		schedule()
	}
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func pickRandom[T any](s *simulation, choices []T) T { return pickFrom(s.random, choices...) }
