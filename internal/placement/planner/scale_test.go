package planner

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/placement/forecast"
)

// forEachScale runs check for each shard size, in real and in compressed time, on idle links of 10 Gbit/s. The shard
// has a team in tokyo with teamRate reads an hour, which grows with its size.
func forEachScale(t *testing.T, check func(t *testing.T, input *Input, teamRate float64)) {
	for sizeBytes, teamRate := range map[uint64]float64{300e3: 100, 300e6: 10_000, 30e9: 400_000} {
		for _, speed := range []float64{1, 180} {
			t.Run(fmt.Sprintf("%d bytes at speed %v", sizeBytes, speed), func(t *testing.T) {
				input := newInput(3)
				input.SizeBytes, input.Speed = sizeBytes, speed
				for region := range input.Regions {
					input.Regions[region].Load.BytesPerSecond = 1e9
				}
				addTeam(input, tokyo, 0, 8, teamRate)
				check(t, input, teamRate)
			})
		}
	}
}

func getsReplica(input *Input, region int) bool {
	plan := computePlan(input)
	return listRegions(plan.Additions, plan.Learners).Has(region)
}

func TestUnannouncedTeamGetsALeaseAtEveryScale(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		addSession(input, frankfurt, 10*time.Second, teamRate/10)
		plan, isSmall := computePlan(input), input.SizeBytes < 1e6
		if plan.Readers.Has(frankfurt) != isSmall || !plan.Caches.Has(frankfurt) || getsReplica(input, frankfurt) != isSmall {
			t.Errorf("expected a cache, and a copy only of a small shard: %+v", plan)
		}
	})
}

// findAgeOfCopy returns the age, within a factor of 1.2, at which an unannounced session in frankfurt earns a copy.
func findAgeOfCopy(input *Input, readsPerHour, writesPerHour, missShare float64) (age time.Duration) {
	for age = time.Second; age < 24*time.Hour; age += age / 5 {
		addSession(input, frankfurt, age, readsPerHour)
		live := &input.Regions[frankfurt].Live
		live.WritesPerHour, live.MissShare, live.RequestCount = writesPerHour, missShare, live.RequestCount+int(age.Hours()*writesPerHour)
		if getsReplica(input, frankfurt) {
			break
		}
	}
	return age
}

func TestMissesWritesOrALongVisitEarnACopy(t *testing.T) {
	input := newInput(3)
	input.SizeBytes = 300e6
	const readsPerHour = 3600
	quietAge := findAgeOfCopy(input, readsPerHour, 0, 0)
	missingAge, writingAge := findAgeOfCopy(input, readsPerHour, 0, 0.5), findAgeOfCopy(input, readsPerHour, readsPerHour, 0)
	if quietAge < time.Hour || quietAge > 12*time.Hour || max(missingAge, writingAge) > 30*time.Second {
		t.Errorf("the copy starts after %v, after %v with misses and after %v with writes", quietAge, missingAge, writingAge)
	}
}

func TestStrayReadsGetNoCacheBesideManyWrites(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		addSession(input, frankfurt, 0, teamRate/1000)
		if plan := computePlan(input); plan.Caches.Has(frankfurt) {
			t.Errorf("frankfurt gets a cache: %+v", plan)
		}
	})
}

func TestLateForecastCopyGetsACacheMeanwhile(t *testing.T) {
	input := newInput(3)
	input.SizeBytes = 300e6
	addTeam(input, frankfurt, 3, 11, 10_000)
	if plan := computePlan(input); !plan.Caches.Has(frankfurt) || !getsReplica(input, frankfurt) {
		t.Errorf("expected a cache and a replica in frankfurt: %+v", plan)
	}
}

func TestOneRequestCopiesOnlyASmallShard(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, _ float64) {
		input.Regions[tokyo] = Region{}
		addSession(input, frankfurt, 0, 8)
		if actual, expected := getsReplica(input, frankfurt), input.SizeBytes < 1e6; actual != expected {
			t.Errorf("frankfurt gets a replica: %t, expected %t", actual, expected)
		}
	})
}

// findLeastCopiedRate returns the lowest rate of an unannounced session, within a factor of 1.2, that earns a copy.
func findLeastCopiedRate(input *Input) (rate float64) {
	for rate = 1e-3; rate < 1e9; rate *= 1.2 {
		addSession(input, frankfurt, 10*time.Hour, rate)
		input.Regions[frankfurt].Live.MissShare = 1
		if getsReplica(input, frankfurt) {
			break
		}
	}
	return rate
}

func TestLoadRaisesTheDemandThatACopyNeeds(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		input.Regions[tokyo] = Region{}
		idleRate := findLeastCopiedRate(input)
		for name, load := range map[string]CopyLoad{
			"storm":     {Backlog: time.Duration(float64(10*time.Hour) / input.Speed)},
			"full disk": {DiskUsedShare: 0.97},
			"busy disk": {DiskUsedShare: 0.9, IsDiskBusy: true},
		} {
			load.BytesPerSecond = 1e9
			input.Regions[frankfurt].Load = load
			if rate := findLeastCopiedRate(input); rate < 3*idleRate || rate > 2*teamRate {
				t.Errorf("%s: a copy needs %v reads an hour, against %v when idle and a team's %v", name, rate, idleRate, teamRate)
			}
		}
	})
}

func TestForecastTeamIsStagedAlsoInAStorm(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		addTeam(input, frankfurt, 8, 16, teamRate/10)
		input.Regions[frankfurt].Load.Backlog = 10 * time.Hour
		if !getsReplica(input, frankfurt) {
			t.Error("frankfurt gets no replica")
		}
	})
}

func TestHintIsSizedByTheShardOrByItsVolume(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		for volume, expectedRate := range map[float64]float64{0: teamRate, 10 * teamRate: 10 * teamRate} {
			var model forecast.Model
			model.AddHints(input.Now, forecast.Hint{Start: atHour(3.02).Unix(), End: atHour(5).Unix(), ReadsPerHour: volume})
			prediction, _ := model.Predict(&forecast.Region{}, input.Now)
			input.Regions[frankfurt].Prediction, input.HandoffCount = &prediction, MaxHandoffCount
			plan := computePlan(input)
			requireHolders(t, plan, tokyo, setOf(frankfurt))
			if reads := plan.Learners[0].ExpectedReads; reads < expectedRate/2 || reads > 2*expectedRate {
				t.Errorf("volume %v: %v reads are expected in two hours, at %v an hour", volume, reads, expectedRate)
			}
		}
	})
}

func TestLeaderAndPartnerFollowTheWritersAtEveryScale(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, teamRate float64) {
		input.Now = atHour(10)
		addTeam(input, frankfurt, 8, 18, teamRate)
		for range 10 {
			applyStep(input, computePlan(input))
		}
		if input.Leader != frankfurt || input.Readers != 0 || !input.Voters.Has(virginia) {
			t.Errorf("expected frankfurt to lead beside virginia, without readers: %+v", input)
		}
	})
}

func TestLearnerWithoutDemandIsRemovedAtEveryScale(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, _ float64) {
		if input.Learners = setOf(frankfurt); getsReplica(input, frankfurt) {
			t.Error("frankfurt keeps its learner")
		}
	})
}

func TestLeaderMovesToTheRegionWhoseReadsWait(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, _ float64) {
		const writesPerHour = 4 * 3600
		input.Regions[tokyo].Prediction, input.Readers = nil, setOf(oregon)
		addSession(input, tokyo, 3*time.Hour, 5*writesPerHour)
		addSession(input, oregon, 3*time.Hour, 20*writesPerHour)
		input.Regions[tokyo].Live.WritesPerHour, input.Regions[oregon].Live.WritesPerHour = writesPerHour, 0
		for waitShare, expectedLeader := range map[float64]int{MinWaitShare: tokyo, 0.2: tokyo, 0.3: oregon} {
			input.Regions[oregon].Live.WaitShare = waitShare
			if plan := computePlan(input); plan.Leader != expectedLeader {
				t.Errorf("wait share %v: leader %d, expected %d", waitShare, plan.Leader, expectedLeader)
			}
		}
	})
}

func TestOnlyABusyShardWithSeveralTeamsGetsReserveLearners(t *testing.T) {
	forEachScale(t, func(t *testing.T, input *Input, _ float64) {
		// A smaller shard is copied too quickly to repay a day of its writes.
		isLarge := float64(input.SizeBytes)*input.Speed > 10e9
		for _, test := range []struct {
			readsPerSecond float64
			teams          RegionSet
			isExpected     bool
		}{{5000, setOf(tokyo), false}, {1, setOf(tokyo, singapore), false}, {5000, setOf(tokyo, singapore), isLarge}} {
			for region := range test.teams.All() {
				addTeam(input, region, 4, 12, test.readsPerSecond*3600/input.Speed)
			}
			if actual := getsReplica(input, frankfurt); actual != test.isExpected {
				t.Errorf("%+v: frankfurt gets a replica: %t", test, actual)
			}
		}
	})
}
