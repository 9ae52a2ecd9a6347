package scenario

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/tools/netemu"
)

// preset is a recipe for Generate.
type preset struct {
	description    string
	shardCount     int
	meanShardBytes float64
	// meanDailyWrites is per shard and working day.
	meanDailyWrites float64
	// loadSigma is the standard deviation of the logarithm of a shard's load.
	loadSigma float64
	mix       []workloadShare
	// dailyVisitShare and dailyEventShare are the shares of shards with a traveller and with an event on one day.
	dailyVisitShare, dailyEventShare float64

	linkMbitS    float64
	daySeconds   float64
	measureStart time.Time
	historyDays  int
	measuredDays int
	hasFaults    bool
	// isWave selects the generator of wave.go, which ignores mix, the daily shares and measuredDays.
	isWave bool
}

// warmUp is the part of the replay before measurement starts, in which the first wave is staged.
const warmUp = 6 * time.Hour

// ordinaryTuesday has no holiday or clock change near it. Its day starts before Tokyo's morning.
var ordinaryTuesday = time.Date(2027, time.June, 14, 22, 0, 0, 0, time.UTC)

// waveHistoryDays is the history before the first day of a wave.
const waveHistoryDays = 14

var officeMix = []workloadShare{{followTheSun, 30}, {twoOffices, 20}, {oneOffice, 50}}

var presets = map[string]preset{
	"demo": {
		description: "one day in 90 s, with a morning wave through six regions",
		shardCount:  200, meanShardBytes: 80_000, meanDailyWrites: 10, loadSigma: 0.6, mix: officeMix,
		dailyVisitShare: 0.005, linkMbitS: 20, daySeconds: 72, measureStart: ordinaryTuesday, historyDays: 14, measuredDays: 1,
	},
	"faults": {
		description: "one day in 60 s, with faults drawn from the seed; small enough for CI",
		shardCount:  80, meanShardBytes: 30_000, meanDailyWrites: 15, loadSigma: 0.6, mix: officeMix,
		dailyVisitShare: 0.02, linkMbitS: 20, daySeconds: 48, measureStart: ordinaryTuesday, historyDays: 14, measuredDays: 1,
		hasFaults: true,
	},
	// Measurement starts on Easter Monday, the day after Europe's clock change and two weeks after that of the US.
	"hard": {
		description: "three days in 780 s after eight weeks of history, with every case that is hard to forecast",
		shardCount:  2000, meanShardBytes: 200_000, meanDailyWrites: 15, loadSigma: 1.1,
		mix: []workloadShare{
			{oneOffice, 40}, {followTheSun, 8}, {twoOffices, 10}, {partTime, 6}, {rotatingShifts, 4}, {fourOnFourOff, 3},
			{sundayToThursday, 3}, {changedHabits, 7}, {newWorkspace, 6}, {bots, 4}, {sparse, 6}, {freelancers, 3},
		},
		dailyVisitShare: 0.005, dailyEventShare: 0.003, linkMbitS: 10, daySeconds: 240,
		measureStart: time.Date(2027, time.March, 29, 0, 0, 0, 0, time.UTC), historyDays: 56, measuredDays: 3,
	},
	// Production has 60 Mbit/s of each link per node. Three times that fits the wave into two minutes.
	"real-sizes": {
		description: "a wave of four minutes in uncompressed time, with shards of 300 MB on 18 nodes",
		shardCount:  240, meanShardBytes: 300e6, loadSigma: 1.5, linkMbitS: 540, daySeconds: 86_400,
		measureStart: time.Date(2027, time.June, 14, 8, 0, 0, 0, time.UTC), historyDays: waveHistoryDays, isWave: true,
	},
}

// PresetNames returns the names that Generate accepts, sorted.
func PresetNames() []string { return slices.Sorted(maps.Keys(presets)) }

// DescribePreset returns a one-line description of a preset.
func DescribePreset(name string) string { return presets[name].description }

// site is a region of a generated scenario.
type site struct {
	region   string
	timeZone string
	// holidays are local dates in the periods that the presets cover.
	holidays []string
}

// sites has the order of devcluster.DefaultRegions, whose round trips it uses.
var sites = []site{
	{"tokyo", "Asia/Tokyo", []string{"2027-02-11", "2027-02-23", "2027-03-22"}},
	{"singapore", "Asia/Singapore", []string{"2027-02-08", "2027-03-10", "2027-03-26"}},
	{"mumbai", "Asia/Kolkata", []string{"2027-03-10", "2027-03-22"}},
	{"frankfurt", "Europe/Berlin", []string{"2027-03-26", "2027-03-29"}},
	{"virginia", "America/New_York", []string{"2027-02-15"}},
	{"oregon", "America/Los_Angeles", []string{"2027-02-15"}},
}

func (p preset) createConfig(name string, seed int64) Config {
	config := Config{
		Name: name, Seed: seed, RTTMillis: netemu.DefaultRTTMillis, LinkMbitS: p.linkMbitS, NodesPerRegion: 1, DaySeconds: p.daySeconds,
		ReplayStart: p.measureStart.Add(-warmUp), MeasureStart: p.measureStart, ReplayEnd: p.measureStart.AddDate(0, 0, p.measuredDays),
		ValueBytes: 300, KeyZipf: 0.99, StreamReadShare: 0.1, StreamWriteShare: 0.5,
	}
	if p.isWave {
		config.NodesPerRegion, config.ReplayStart, config.ReplayEnd = 3, p.measureStart, p.measureStart.Add(waveDuration)
	}
	for _, site := range sites {
		config.Regions = append(config.Regions, site.region)
	}
	return config
}
