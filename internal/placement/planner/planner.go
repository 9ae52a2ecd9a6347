// Package planner decides in which regions a shard's leader, read leases, voters, learners and copies belong. Planning is a pure
// function of an Input. Regions are identified by their index in Input.Regions, and all times are on the scenario's
// clock.
package planner

import (
	"iter"
	"math/bits"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Policy selects what drives placement.
type Policy string

// The policies. Any other value is treated as Predictive.
const (
	// Predictive follows the forecast and live demand.
	Predictive Policy = "predictive"
	// Reactive follows live demand only.
	Reactive Policy = "reactive"
	// Static keeps the leader in the home region.
	Static Policy = "static"
	// StaticReaders is Static with a permanent read lease in each region that has regular demand.
	StaticReaders Policy = "static-readers"
)

// Policies lists every Policy.
var Policies = []Policy{Predictive, Reactive, Static, StaticReaders}

// UsesForecast reports whether plans depend on Region.Prediction.
func (p Policy) UsesForecast() bool { return p != Static && p != Reactive }

// UsesLiveDemand reports whether plans depend on Region.Live.
func (p Policy) UsesLiveDemand() bool { return p != Static && p != StaticReaders }

const (
	// MaxRegionCount is the capacity of a RegionSet.
	MaxRegionCount = topology.MaxRegionCount
	// MaxReaderCount limits the regions besides the leader's that hold a lease.
	MaxReaderCount = 5
	// MinWaitShare distinguishes a measured Live.WaitShare from none.
	MinWaitShare = 1e-6
	// NoRegion is the index of no region.
	NoRegion = -1
	// MoveWindow is the period over which moves are counted against the limits.
	MoveWindow = 24 * time.Hour
	// These limit the moves that demand causes for one shard in any MoveWindow. A learner change is the addition of a
	// learner, which is later promoted or removed.
	MaxHandoffCount       = 8
	MaxSwapCount          = 12
	MaxLearnerChangeCount = 16
	// SwapBurstWindow is the period in which demand may replace each voter at most once on average.
	SwapBurstWindow = 30 * time.Minute
)

// RegionSet is a set of region indexes.
type RegionSet uint64

// Has reports whether region is a member. NoRegion never is.
func (s RegionSet) Has(region int) bool { return region >= 0 && s>>region&1 != 0 }

// With returns the set with region added, unless that is NoRegion.
func (s RegionSet) With(region int) RegionSet {
	if region < 0 {
		return s
	}
	return s | 1<<region
}

// Without returns the set with region removed.
func (s RegionSet) Without(region int) RegionSet { return s &^ RegionSet(0).With(region) }

// Len returns the number of members.
func (s RegionSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the members in ascending order.
func (s RegionSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// Live summarizes a region's current session: its requests since the last long silence. The zero value is no session.
type Live struct {
	Start, LastRequest time.Time
	// No request followed LastRequest until ReportedAt. From SilenceKnownAt on, the absence of a newer report proves
	// that none has followed since.
	ReportedAt, SilenceKnownAt  time.Time
	RequestCount                int
	ReadsPerHour, WritesPerHour float64
	// WaitShare is the share of the region's reads that wait for a write while another region leads. It is 0 until it
	// has been measured, and then at least MinWaitShare.
	WaitShare float64
	// MissShare is the share of the session's recent reads that left the region, apart from those of its first seconds.
	MissShare float64
}

// Region is the demand for a shard in one region.
type Region struct {
	Name string
	// Prediction is nil if the region has no forecast.
	Prediction *forecast.Prediction
	Live       Live
	Load       CopyLoad
}

// CopyLoad describes the resources that a copy into a region needs. The zero value is an idle link of unknown capacity.
type CopyLoad struct {
	// BytesPerSecond is the bulk budget of one link, in real time.
	BytesPerSecond float64
	// Backlog is the real duration of the copies that are queued already.
	Backlog time.Duration
	// DiskUsedShare and IsDiskBusy describe the receiving node.
	DiskUsedShare float64
	IsDiskBusy    bool
}

// Pin overrides the policy.
type Pin struct {
	Leader  int
	Readers RegionSet
}

// CopyBudget says whether the copies of a shard beyond its voters are kept.
type CopyBudget uint8

const (
	// CopiesUnlimited takes every copy to be kept.
	CopiesUnlimited CopyBudget = iota
	// CopiesLimited prefers voters to learners as readers. It lists the existing copies in Plan.Copies too, so that
	// their nodes learn what they save.
	CopiesLimited
	// CopiesRefused is CopiesLimited after a copy did not fit. Regions with users then stay voters, at the cost of a
	// more distant quorum.
	CopiesRefused
)

// Input is everything that a plan depends on.
type Input struct {
	Now time.Time
	// Speed is the scenario time that passes in one unit of real time. Protocol steps take real time.
	Speed   float64
	Policy  Policy
	Regions []Region
	// RoundTripMs holds the round trip of each pair of regions.
	RoundTripMs [][]float64
	// Locations holds the groups of regions of which at most one should have a voter.
	Locations topology.Locations
	// HasBoundedClocks reports that writes get visibility times, so that no read waits for them.
	HasBoundedClocks bool
	// Eligible regions may keep a voter. Available ones can also take a lease or a new voter at the moment.
	Eligible, Available RegionSet

	Leader          int
	Readers, Voters RegionSet
	// Learners are the regions with a learner and no voter.
	Learners RegionSet
	// Caches are the regions with a leased cache.
	Caches RegionSet
	// RecentHolders are the regions that held a lease within MoveWindow. They keep their learners.
	RecentHolders RegionSet
	// Copies are the regions with a retained or staged copy.
	Copies RegionSet
	// Staging are the regions to which a copy is under way.
	Staging    RegionSet
	CopyBudget CopyBudget
	SizeBytes  uint64
	Home       int
	Pin        *Pin
	// ExtraVoterCount is the number of voters that the shard should have beyond shard.VoterCount.
	ExtraVoterCount int
	// IsHeld keeps the current placement, except for repair. A Pin overrides it.
	IsHeld bool
	// These count the moves within the last MoveWindow.
	HandoffCount, SwapCount, LearnerChangeCount int
	// BurstSwapCount counts the swaps within the last SwapBurstWindow.
	BurstSwapCount int
	// LastHandoff is when the leader took over, or the zero value if that was long ago.
	LastHandoff time.Time
}

// VoterCount returns the number of voters that the shard should have.
func (input *Input) VoterCount() int { return shard.VoterCount + input.ExtraVoterCount }

// Members returns the regions with a replica.
func (input *Input) Members() RegionSet { return input.Voters | input.Learners }

// Urgency orders the copies that compete for a link, most urgent first.
type Urgency uint8

const (
	// UrgencyRepair restores a shard's redundancy.
	UrgencyRepair Urgency = iota
	// UrgencyPresent serves demand that has already arrived, or a pin.
	UrgencyPresent
	// UrgencyForecast serves demand that is expected at the deadline.
	UrgencyForecast
)

// Requirement states that a region must have a replica by Deadline.
type Requirement struct {
	Region   int
	Deadline time.Time
	Urgency  Urgency
	// ExpectedReads estimates the reads that the replica will make local.
	ExpectedReads float64
}

// Move is a planned change of the lease holders.
type Move struct {
	At      time.Time
	Leader  int
	Readers RegionSet
}

// Plan is the desired placement. Leader is a current voter. A reader serves once it has a replica.
type Plan struct {
	Leader  int
	Readers RegionSet
	// Caches are the regions that should hold their lease in a cache for as long as no replica there can.
	Caches RegionSet
	// Voters is the desired configuration. Additions lists those of them that are not voters yet, and Removals the
	// voters that they replace, both in the order in which to swap.
	Voters    RegionSet
	Additions []Requirement
	Removals  []int
	// Learners lists the regions besides current and desired voters that keep or get a replica.
	Learners []Requirement
	// Copies lists the regions that get a replica later and should receive a copy now.
	Copies []Requirement
	// NextMove is the zero value if no change is expected within a day.
	NextMove Move
	// WakeAt is when to plan again even if the input is unchanged, or the zero value for never.
	WakeAt time.Time
	// IgnoresLeaderDemand reports that the plan is the same for any demand in the leader's region.
	IgnoresLeaderDemand bool
}

// Planner computes plans. It holds only its tuning and scratch memory, and is not safe for concurrent use.
type Planner struct {
	tuning Tuning
	input  *Input
	// candidates are the regions whose demand may earn a lease. curves is indexed by region, and valid for them.
	candidates RegionSet
	curves     []demandCurve
	// cacheOnly are the candidates that get no replica.
	cacheOnly RegionSet
	// writesPerHour and totalWrites are sums over the candidates.
	writesPerHour [stepCount]float64
	totalWrites   float64
	// liveCurve is scratch memory of projectDemand.
	liveCurve demandCurve
	path      [stepCount]leaseChoice
	options   []leaderOption
	// holders lists the regions that hold a lease within the horizon, in order of their first lease.
	holders []requirement
	// requirements lists the regions that should be voters. It is sorted by rank once it is complete.
	requirements []requirement
	// keptLearners are the regions that keep or get a learner without a planned lease.
	keptLearners RegionSet
	// separatesVoters reports that some regions are colocated, and that the shard can avoid a quorum within them.
	separatesVoters bool
}

// New returns a Planner.
func New(tuning Tuning) *Planner { return &Planner{tuning: tuning} }

// SetTuning replaces the weights.
func (p *Planner) SetTuning(tuning Tuning) { p.tuning = tuning }

// ComputePlan returns the desired placement for input.
func (p *Planner) ComputePlan(input *Input) Plan {
	p.input, p.holders, p.requirements, p.keptLearners, p.cacheOnly = input, p.holders[:0], p.requirements[:0], 0, 0
	p.separatesVoters = len(input.Locations) > 0 && input.CanSeparateVoters()
	var plan Plan
	allowance := moveAllowance{swapCount: shard.VoterCount, learnerCount: MaxRegionCount}
	switch {
	case input.Pin != nil:
		plan = p.planFixed(input.Pin.Leader, input.Pin.Readers)
		p.requireNearestVoter(input.Pin.Leader)
	case input.IsHeld:
		plan = p.planHeld()
	case input.Policy == Static:
		plan = p.planFixed(input.Home, 0)
	case input.Policy == StaticReaders:
		plan = p.planFixed(input.Home, p.findRegularRegions())
		allowance = moveAllowance{MaxSwapCount - input.SwapCount, MaxLearnerChangeCount - input.LearnerChangeCount}
		if (input.Available &^ input.Voters).Has(input.Home) {
			// The return to the home region ranks first, and no forecast causes it.
			allowance = moveAllowance{max(allowance.swapCount, 1), max(allowance.learnerCount, 1)}
		}
	default:
		plan = p.planFromDemand()
		allowance = moveAllowance{min(MaxSwapCount-input.SwapCount, shard.VoterCount-input.BurstSwapCount), MaxLearnerChangeCount - input.LearnerChangeCount}
	}
	plan.Caches = plan.Readers.With(plan.Leader)
	p.chooseVoters(&plan, &allowance)
	p.chooseLearners(&plan, &allowance)
	p.transferLeadership(&plan)
	return plan
}

// toScenarioDuration converts the real duration of a protocol step.
func (p *Planner) toScenarioDuration(realDuration time.Duration) time.Duration {
	return time.Duration(float64(realDuration) * p.input.Speed)
}

// findNearest returns the member of regions, other than origin, with the smallest round trip from origin.
func (p *Planner) findNearest(origin int, regions RegionSet) int {
	nearest, roundTrips := NoRegion, p.input.RoundTripMs[origin]
	for region := range regions.Without(origin).All() {
		if nearest == NoRegion || roundTrips[region] < roundTrips[nearest] {
			nearest = region
		}
	}
	return nearest
}
