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
	// MaxLogEntryCount is 0 for the default, which a run never reaches.
	MaxLogEntryCount   uint64
	RepairAfterSeconds int
	// Policy is that of the real planner, or "" for none.
	Policy string

	// The mean times between two client requests, random changes, faults and interceptions. 0 means none.
	RequestInterval, ChangeInterval, FaultInterval, InterceptionInterval time.Duration
	WriteShare                                                           float64
	MaxPipelineLength, MaxPaddingBytes                                   int
	MovesSystemShards                                                    bool

	Faults                       []string
	FaultPhase, MaxFaultDuration time.Duration
	// TriggerShare is the share of votes, grants and the like that are followed by a fault of a node involved.
	TriggerShare float64
	// HasSkewedClocks starts every clock at one of the two extreme rates.
	HasSkewedClocks bool
	// LastingFault is in force while recovery is measured, or "" for none.
	LastingFault string
}

func pickFrom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawPlan(random *rand.Rand) Plan {
	const millisecond = time.Millisecond
	plan := Plan{
		RegionCount: pickFrom(random, 3, 4, 4, 5, 6), NodesPerRegion: pickFrom(random, 1, 1, 1, 2),
		ShardCount:         pickFrom(random, 1, 1, 2, 3, 4, 6, 12, 24),
		LinkMbitS:          pickFrom(random, 0.0, 0, 7, 100),
		MaxSyncLatency:     pickFrom(random, millisecond, 5*millisecond, 50*millisecond),
		MaxApplyLatency:    pickFrom(random, millisecond/5, 5*millisecond, 50*millisecond),
		MaxLogEntryCount:   pickFrom[uint64](random, 0, 4, 16, 64),
		RepairAfterSeconds: pickFrom(random, quickRepairSeconds, defaultRepairSeconds),
		Policy:             pickFrom(random, "", "", "", "", "reactive", "predictive"),

		RequestInterval: pickFrom(random, 25*millisecond, 60*millisecond, 200*millisecond, time.Second),
		ChangeInterval:  pickFrom(random, 0, 10*millisecond, 10*millisecond, 40*millisecond, 200*millisecond),
		FaultInterval:   pickFrom(random, 300*millisecond, time.Second, 3*time.Second),
		WriteShare:      pickFrom(random, 0.1, 0.5, 0.8), MaxPipelineLength: pickFrom(random, 1, 1, 4),
		MaxPaddingBytes: pickFrom(random, 0, 300, 8000), MovesSystemShards: random.IntN(4) == 0,

		FaultPhase:       pickFrom(random, 5*time.Second, 10*time.Second, 20*time.Second),
		MaxFaultDuration: pickFrom(random, 500*millisecond, 3*time.Second, 3*time.Second, 8*time.Second),
		LastingFault:     pickFrom(random, "", faultCrash, faultCrash, faultPause, faultIsolate, faultBlockInbound, faultBlockOutbound, faultLogStall, faultApplyStall, faultLinkCut),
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
	if plan.InterceptionInterval > 0 && random.IntN(2) == 0 {
		plan.focusOnFailover(random)
	}
	if slices.Contains(plan.Faults, faultEmptyDisk) || slices.Contains(plan.Faults, faultRemoval) || slices.Contains(plan.Faults, faultOldDisk) {
		// A replica that restarts while another voter loses its disk waits for this long.
		plan.RepairAfterSeconds = quickRepairSeconds
	}
	return plan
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

// focusOnFailover makes a short run whose lasting fault needs no pause before it, and so hits a shard in disorder.
func (p *Plan) focusOnFailover(random *rand.Rand) {
	p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool { return findFaultKind(name).restartsNodes }), faultInterception)
	p.RegionCount, p.RepairAfterSeconds, p.LastingFault = max(p.RegionCount, 4), defaultRepairSeconds, faultCrash
	p.FaultPhase = pickFrom(random, 3*time.Second, 6*time.Second)
}

func (p *Plan) hasRestarts() bool {
	return slices.ContainsFunc(p.Faults, func(name string) bool { return findFaultKind(name).restartsNodes })
}
