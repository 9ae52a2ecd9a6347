package topology

import (
	"cmp"
	"time"
)

// Settings are the cluster-wide options. The catalog stores them, and every node keeps a copy.
type Settings struct {
	// Policy is predictive, reactive, static or static-readers.
	Policy string `json:"policy"`
	// LinkMbitS is the capacity of each direction of each region pair, or 0 if it is unknown.
	LinkMbitS float64 `json:"link_mbit_s"`
	// RetainedShare is the share of the bytes in its replicas beyond which a node evicts the copies that nobody requests.
	RetainedShare float64 `json:"retained_share"`
	// MaxCopies limits the bytes in all replicas and copies to this multiple of the user data, or is 0 for no limit. A
	// limit saves disk and costs write latency, so it is off unless disk is short: see journal/copy-limit.md.
	MaxCopies float64 `json:"max_copies"`
	// SecondHolderShare is the share of the user data that gets a second lease holder in the region of its users, for
	// the shards with the most reads per byte. A share of 0.1 halves the refused reads in a machine's failure, but stored up
	// to 0.35 more copies, so it is off unless disk is plentiful and links are slow: see journal/machine-failure.md.
	SecondHolderShare float64 `json:"second_holder_share"`
	// MaxConcurrentChanges limits the handoffs, swaps and other steps that one node runs at once.
	MaxConcurrentChanges int `json:"max_concurrent_changes"`
	// RepairAfterSeconds is how long a node is silent before its replicas are rebuilt elsewhere.
	RepairAfterSeconds float64 `json:"repair_after_seconds"`
	// RegionRepairAfterSeconds is the same for a whole region.
	RegionRepairAfterSeconds float64 `json:"region_repair_after_seconds"`
	// RegionalAddresses holds, by region, the HOST:PORT of a TCP load balancer for the client ports of its nodes. It is the
	// only node in the slot map of ioredis and node-redis. The map is shared, and must not be modified.
	RegionalAddresses map[string]string `json:"regional_addresses,omitempty"`
	// AllowSharedWatch lets ioredis and node-redis use WATCH, for code that cannot use REQUIRE or a script. It is off because
	// they lose a WATCH at each reconnect. Turn it on only if a lost update is acceptable: see journal/client-contract.md.
	AllowSharedWatch bool `json:"allow_shared_watch"`
	// PauseBalancing keeps slots from moving for disk use, space or load. They still move when nodes join, leave or fail.
	// It saves the copies of those moves, and is off because shards then stay on a full or overloaded node. Turn it on for a
	// limited time, such as after an upgrade: see journal/balancing.md.
	PauseBalancing bool `json:"pause_balancing"`
	// BoundedClocks gives writes to hot keys a visibility time, so that their reads wait about 2 ms instead of a round trip. It is
	// off because a clock beyond its error bound can then cause a stale read. Turn it on if every node runs chrony with an
	// error below 5 ms: see journal/visibility-times.md.
	BoundedClocks bool `json:"bounded_clocks"`
	// MaxShardMiB is the size from which a shard refuses writes that add data, or 0 for no limit.
	MaxShardMiB uint32 `json:"max_shard_mib"`
	// ShardLimitsMiB replaces MaxShardMiB for single shards. The map is shared, and must not be modified.
	ShardLimitsMiB map[string]uint32 `json:"shard_limits_mib"`
	// ScenarioClock compresses time for forecast and placement. Its zero value is real time.
	ScenarioClock ScenarioClock `json:"scenario_clock"`
}

// FindShardLimitBytes returns the size limit of a shard, or 0 if it has none.
func (s *Settings) FindShardLimitBytes(name []byte) uint64 {
	if IsSystemShard(string(name)) {
		return 0
	}
	return uint64(cmp.Or(s.ShardLimitsMiB[string(name)], s.MaxShardMiB)) << 20
}

// ScenarioClock maps cluster time to the time of a replayed scenario.
type ScenarioClock struct {
	// RealOrigin is the cluster time at which the scenario's clock reads ScenarioOrigin. Until then it stands still.
	RealOrigin     time.Time `json:"real_origin"`
	ScenarioOrigin time.Time `json:"scenario_origin"`
	// DaySeconds is the real duration of one scenario day, or 0 for real time.
	DaySeconds float64 `json:"day_seconds"`
}

// Speed returns the scenario seconds that pass in one real second.
func (c ScenarioClock) Speed() float64 {
	if c.DaySeconds == 0 {
		return 1
	}
	return (24 * time.Hour).Seconds() / c.DaySeconds
}

// maxScenarioDuration is the time after which a scenario's clock stands still, so that it cannot overflow.
const maxScenarioDuration = 100 * 365 * 24 * time.Hour

// ToScenarioTime converts a cluster time.
func (c ScenarioClock) ToScenarioTime(clusterTime time.Time) time.Time {
	if c.DaySeconds == 0 {
		return clusterTime
	}
	return c.ScenarioOrigin.Add(time.Duration(min(float64(max(clusterTime.Sub(c.RealOrigin), 0))*c.Speed(), float64(maxScenarioDuration))))
}
