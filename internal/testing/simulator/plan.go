package simulator

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The faults of a run can outlast only the quick repair time.
const quickRepairSeconds, defaultRepairSeconds = 5, 300

// Plan holds the parameters that a seed draws. Each seed enables only some faults, at its own rates, because a fault
// that is always on hides the states that need its absence.
type Plan struct {
	RegionCount, NodesPerRegion, ShardCount int
	LinkMbitS                               float64
	MaxSyncLatency, MaxApplyLatency         time.Duration
	// These limits are 0 for the default, which a run never reaches.
	MaxLogEntryCount                 uint64
	MaxLogBytes, MaxWriteWindowBytes int
	TombstoneLifetime                time.Duration

	RepairAfterSeconds, MaxConcurrentChanges int
	RetainedShare                            float64
	// UsesPebble selects the production storage engine.
	UsesPebble bool
	// Policy is that of the real planner, or "" for none.
	Policy string

	// The mean times between two client requests, random changes, faults and interceptions. 0 means none.
	RequestInterval, ChangeInterval, FaultInterval, InterceptionInterval time.Duration
	// TimeRequestInterval is the same for the requests with a TTL or a ONCE token.
	TimeRequestInterval                time.Duration
	WriteShare                         float64
	MaxPipelineLength, MaxPaddingBytes int
	HasBursts, MovesSystemShards       bool

	Faults                       []string
	FaultPhase, MaxFaultDuration time.Duration
	// TriggerShare is the share of votes, grants and the like that are followed by a fault of a node involved.
	TriggerShare float64
	// HasSkewedClocks starts every clock at one of the two extreme rates.
	HasSkewedClocks bool
	// MaxClockError is the error bound of the time sources, or 0 if bounded clocks are off.
	MaxClockError time.Duration
	// WrongClockRegionCount is the number of regions whose wall clocks may step.
	WrongClockRegionCount int
	// MaxDamageCount limits the wipes and rollbacks. If they hit several hosts, a shard need not have a quorum.
	MaxDamageCount int
	// PersistentFault is in force while recovery is measured, or "" for none.
	PersistentFault string
}

func pickFrom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawPlan(random *rand.Rand) Plan {
	const millisecond = time.Millisecond
	plan := Plan{
		RegionCount: pickFrom(random, 3, 4, 4, 5, 6), NodesPerRegion: pickFrom(random, 1, 1, 1, 2),
		ShardCount:          pickFrom(random, 1, 1, 2, 3, 4, 6, 12, 24),
		LinkMbitS:           pickFrom(random, 0.0, 0, 7, 100),
		MaxSyncLatency:      pickFrom(random, millisecond, 5*millisecond, 50*millisecond),
		MaxApplyLatency:     pickFrom(random, millisecond/5, 5*millisecond, 50*millisecond),
		MaxLogEntryCount:    pickFrom[uint64](random, 0, 4, 16, 64),
		MaxLogBytes:         pickFrom(random, 0, 0, 2<<10, 16<<10),
		MaxWriteWindowBytes: pickFrom(random, 0, 0, 1<<10, 8<<10), TombstoneLifetime: pickFrom(random, 0, 0, 2*time.Second),
		MaxConcurrentChanges: pickFrom(random, 1, 4, 256), RetainedShare: pickFrom(random, 0.0, 0.5, 100),
		UsesPebble: random.IntN(10) == 0, MaxDamageCount: pickFrom(random, 1, 1, 2, 20),
		TimeRequestInterval: pickFrom(random, 0, 0, 200*millisecond),
		RepairAfterSeconds:  pickFrom(random, quickRepairSeconds, defaultRepairSeconds),
		Policy:              pickFrom(random, "", "", "", "", "reactive", "predictive"),

		RequestInterval: pickFrom(random, 25*millisecond, 60*millisecond, 200*millisecond, time.Second),
		ChangeInterval:  pickFrom(random, 0, 10*millisecond, 10*millisecond, 40*millisecond, 200*millisecond),
		FaultInterval:   pickFrom(random, 300*millisecond, time.Second, 3*time.Second),
		WriteShare:      pickFrom(random, 0.1, 0.5, 0.8), MaxPipelineLength: pickFrom(random, 1, 1, 4),
		MaxPaddingBytes: pickFrom(random, 0, 300, 8000), HasBursts: random.IntN(4) == 0, MovesSystemShards: random.IntN(4) == 0,

		FaultPhase:       pickFrom(random, 5*time.Second, 10*time.Second, 20*time.Second),
		MaxFaultDuration: pickFrom(random, 500*millisecond, 3*time.Second, 3*time.Second, 8*time.Second),
		PersistentFault: pickFrom(random, "", faultCrash, faultCrash, faultPause, faultIsolate, faultBlockInbound, faultBlockOutbound, faultLogStall, faultApplyStall, faultLinkCut,
			faultDelay, faultRepeatedPause),
	}
	plan.HasSkewedClocks = random.IntN(2) == 0
	if random.IntN(2) == 0 {
		plan.focusOnOneShard(random)
	}
	plan.Faults = []string{faultKinds[random.IntN(len(faultKinds))].name}
	enabledShare := pickFrom(random, 0.15, 0.3, 0.6)
	for _, kind := range faultKinds {
		if random.Float64() < enabledShare {
			plan.Faults = append(plan.Faults, kind.name)
		}
	}
	switch {
	case plan.InterceptionInterval > 0 && random.IntN(2) == 0:
		plan.focusOnFailover(random)
	case random.IntN(4) == 0:
		plan.focusOnVolumes(random)
	case random.IntN(8) == 0:
		plan.focusOnClocks(random)
	}
	if slices.Contains(plan.Faults, faultRemoval) {
		// The removal of a silent node takes this long.
		plan.RepairAfterSeconds = quickRepairSeconds
	}
	minority := (plan.countRemainingRegions() - 1) / 2
	plan.WrongClockRegionCount = pickFrom(random, minority, minority, plan.RegionCount)
	return plan
}

// countRemainingRegions returns the number of regions that no removal can take from the cluster.
func (p *Plan) countRemainingRegions() int {
	if p.RegionCount > 3 && slices.Contains(p.Faults, faultRemoval) {
		return p.RegionCount - 1
	}
	return p.RegionCount
}

func (p *Plan) hasWrongClockMajority() bool {
	return p.WrongClockRegionCount == p.RegionCount && slices.Contains(p.Faults, faultClockStep)
}

// keepRandomFaults leaves at most count of the faults, so that the cluster makes progress between those of a focus.
func (p *Plan) keepRandomFaults(random *rand.Rand, count int) {
	random.Shuffle(len(p.Faults), func(a, b int) { p.Faults[a], p.Faults[b] = p.Faults[b], p.Faults[a] })
	p.Faults = p.Faults[:min(len(p.Faults), count)]
}

// focusOnVolumes spends the run on one or two kinds of damage to volumes.
func (p *Plan) focusOnVolumes(random *rand.Rand) {
	p.keepRandomFaults(random, random.IntN(4))
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind *faultKind) bool { return !kind.damagesVolumes })
	p.Faults = append(p.Faults, pickFrom(random, kinds...).name, pickFrom(random, kinds...).name)
	p.ShardCount, p.MaxDamageCount = min(p.ShardCount, 4), pickFrom(random, 1, 3, 20)
	p.FaultInterval, p.FaultPhase = pickFrom(random, 2*time.Second, 6*time.Second), 30*time.Second
}

// focusOnClocks spends the run on wrong clocks in a divided cluster.
func (p *Plan) focusOnClocks(random *rand.Rand) {
	p.keepRandomFaults(random, 1)
	p.Faults = append(p.Faults, faultClockStep, faultSplit, pickFrom(random, faultLinkCut, faultCrash))
	p.RegionCount, p.ShardCount, p.TimeRequestInterval = pickFrom(random, 3, 5, 6), 1, 100*time.Millisecond
	p.FaultInterval, p.FaultPhase, p.MaxFaultDuration = time.Second, 20*time.Second, 5*time.Second
}

// focusOnOneShard spends the run on races between the messages of one group.
func (p *Plan) focusOnOneShard(random *rand.Rand) {
	const millisecond = time.Millisecond
	p.RegionCount, p.NodesPerRegion, p.ShardCount, p.Policy, p.MovesSystemShards = pickFrom(random, 3, 4, 4, 5), 1, 1, "", false
	p.RequestInterval, p.ChangeInterval = pickFrom(random, 60*millisecond, 200*millisecond), pickFrom(random, 10*millisecond, 40*millisecond)
	p.FaultInterval, p.FaultPhase = pickFrom(random, time.Second, 3*time.Second, 10*time.Second), 30*time.Second
	p.InterceptionInterval = pickFrom(random, 100*millisecond, 300*millisecond, time.Second)
	p.TriggerShare, p.MaxFaultDuration = pickFrom(random, 0.01, 0.04, 0.1), pickFrom(random, 2*time.Second, 4*time.Second)
}

// focusOnFailover makes a short run whose persistent fault needs no pause before it, and so interrupts changes in progress.
func (p *Plan) focusOnFailover(random *rand.Rand) {
	p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool { return findFaultKind(name).restartsNodes }), faultInterception)
	p.RegionCount, p.RepairAfterSeconds, p.PersistentFault = max(p.RegionCount, 4), defaultRepairSeconds, faultCrash
	p.FaultPhase = pickFrom(random, 3*time.Second, 6*time.Second)
}

func (p *Plan) hasRestarts() bool {
	return slices.ContainsFunc(p.Faults, func(name string) bool { return findFaultKind(name).restartsNodes })
}
