package simulator

import (
	"math/rand/v2"
	"slices"
	"time"
)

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

	// The mean times between two client requests, random changes and faults. 0 means none.
	RequestInterval, ChangeInterval, FaultInterval time.Duration
	WriteShare                                     float64
	MaxPipelineLength, MaxPaddingBytes             int
	MovesSystemShards                              bool

	Faults                       []string
	FaultPhase, MaxFaultDuration time.Duration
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
		RepairAfterSeconds: pickFrom(random, 5, 300),
		Policy:             pickFrom(random, "", "", "", "", "reactive", "predictive"),

		RequestInterval: pickFrom(random, 25*millisecond, 60*millisecond, 200*millisecond, time.Second),
		ChangeInterval:  pickFrom(random, 0, 10*millisecond, 10*millisecond, 40*millisecond, 200*millisecond),
		FaultInterval:   pickFrom(random, 300*millisecond, time.Second, 3*time.Second),
		WriteShare:      pickFrom(random, 0.1, 0.5, 0.8), MaxPipelineLength: pickFrom(random, 1, 1, 4),
		MaxPaddingBytes: pickFrom(random, 0, 300, 8000), MovesSystemShards: random.IntN(4) == 0,

		FaultPhase:       pickFrom(random, 5*time.Second, 10*time.Second, 20*time.Second),
		MaxFaultDuration: pickFrom(random, 500*millisecond, 3*time.Second, 3*time.Second, 8*time.Second),
		LastingFault:     pickFrom(random, "", faultCrash, faultCrash, faultPause, faultIsolate, faultBlockInbound, faultBlockOutbound, faultLogStall, faultLinkCut),
	}
	enabledShare := pickFrom(random, 0.15, 0.3, 0.6)
	for _, kind := range faultKinds {
		if random.Float64() < enabledShare {
			plan.Faults = append(plan.Faults, kind.name)
		}
	}
	if slices.Contains(plan.Faults, faultEmptyDisk) || slices.Contains(plan.Faults, faultOldDisk) {
		// A replica that restarts while another voter loses its disk waits for this long.
		plan.RepairAfterSeconds = 5
	}
	return plan
}

func (p *Plan) hasRestarts() bool {
	return slices.ContainsFunc(p.Faults, func(name string) bool { return findFaultKind(name).restartsNodes })
}
