package scenario

import (
	"math/rand/v2"
	"time"
)

// team is one group of a shard's users. Its times are minutes from local midnight.
type team struct {
	siteIndex int
	// loadShare scales the shard's daily writes.
	loadShare     float64
	start, length float64
	// jitter is the usual standard deviation of the start and the end.
	jitter float64
	// breakLength is a pause in the middle of the day.
	breakLength float64
	// attendance is the probability of work on a day. Days count from the start of the history.
	attendance func(day int, weekday time.Weekday) float64
	// startOffset, if set, moves the start on a day.
	startOffset func(day int) float64
	// firstDay and endDay limit the team's existence. An endDay of 0 is no limit.
	firstDay, endDay int
	// isAutomated teams follow UTC and have no holidays.
	isAutomated bool
}

// workload is a kind of shard. Its name starts the names of its shards.
type workload struct {
	name        string
	createTeams func(random *rand.Rand, dayCount int) []team
}

type workloadShare struct {
	workload
	percent int
}

func drawBetween(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

// attendWeekly returns probability on the weekdays whose bit is set in mask, and 3% on others.
func attendWeekly(mask int, probability float64) func(int, time.Weekday) float64 {
	return func(_ int, weekday time.Weekday) float64 {
		if mask>>weekday&1 == 0 {
			return 0.03
		}
		return probability
	}
}

const mondayToFriday = 0b0111110

func createOffice(random *rand.Rand, siteIndex int) team {
	office := team{
		siteIndex: siteIndex, loadShare: drawBetween(random, 0.3, 0.8),
		start: 8.75*60 + 40*random.NormFloat64(), length: drawBetween(random, 6*60, 9*60), jitter: drawBetween(random, 5, 18),
		attendance: attendWeekly(mondayToFriday, drawBetween(random, 0.94, 1)),
	}
	if random.IntN(5) == 0 {
		office.breakLength = drawBetween(random, 30, 75)
	}
	return office
}

// createTwoOffices returns ordinary offices in two regions. The first is the home region.
func createTwoOffices(random *rand.Rand, _ int) []team {
	order := random.Perm(len(sites))
	return []team{createOffice(random, order[0]), createOffice(random, order[1])}
}

// varySecondOffice returns a workload of two offices, with vary applied to the one that is not at home.
func varySecondOffice(name string, vary func(random *rand.Rand, office *team)) workload {
	return workload{name, func(random *rand.Rand, dayCount int) []team {
		teams := createTwoOffices(random, dayCount)
		vary(random, &teams[1])
		return teams
	}}
}

var (
	oneOffice = workload{"office", func(random *rand.Rand, _ int) []team {
		return []team{createOffice(random, random.IntN(len(sites)))}
	}}
	twoOffices = workload{"two-offices", createTwoOffices}
	// followTheSun has an office in Asia, in Europe and in America.
	followTheSun = workload{"global", func(random *rand.Rand, _ int) []team {
		return []team{createOffice(random, random.IntN(3)), createOffice(random, 3), createOffice(random, 4+random.IntN(2))}
	}}
	partTime = varySecondOffice("part-time", func(random *rand.Rand, office *team) {
		mask := 0
		for _, weekday := range random.Perm(5)[:1+random.IntN(3)] {
			mask |= 2 << weekday
		}
		office.attendance, office.breakLength = attendWeekly(mask, 0.93), 0
		office.start, office.length = drawBetween(random, 8*60, 15*60), drawBetween(random, 2*60, 5*60)
	})
	// rotatingShifts move to the next of two or three shifts every week.
	rotatingShifts = varySecondOffice("shifts", func(random *rand.Rand, office *team) {
		shiftCount, phase := 2+random.IntN(2), random.IntN(3)
		office.start, office.length = 6*60, 8*60
		office.startOffset = func(day int) float64 { return float64((day/7+phase)%shiftCount) * 8 * 60 }
	})
	fourOnFourOff = varySecondOffice("four-on", func(random *rand.Rand, office *team) {
		phase := random.IntN(8)
		office.start, office.length = float64(7+12*random.IntN(2))*60, 11*60
		office.attendance = func(day int, _ time.Weekday) float64 { return 0.98 * float64((day+phase)/4%2) }
	})
	sundayToThursday = varySecondOffice("sunday", func(_ *rand.Rand, office *team) {
		office.attendance = attendWeekly(mondayToFriday>>1, 0.97)
	})
	// sparse offices make a few requests a day.
	sparse = varySecondOffice("sparse", func(random *rand.Rand, office *team) {
		office.loadShare = drawBetween(random, 0.01, 0.04)
	})
	freelancers = varySecondOffice("freelance", func(random *rand.Rand, office *team) {
		office.start, office.length = drawBetween(random, 9*60, 18*60), drawBetween(random, 2*60, 6*60)
		office.jitter, office.attendance = drawBetween(random, 45, 120), attendWeekly(0b1111111, drawBetween(random, 0.3, 0.8))
	})
	// bots run around the clock, or as a nightly job.
	bots = varySecondOffice("bot", func(random *rand.Rand, bot *team) {
		bot.isAutomated, bot.jitter, bot.breakLength, bot.attendance = true, 0, 0, attendWeekly(0b1111111, 1)
		if bot.start, bot.length = 0, 24*60; random.IntN(2) == 0 {
			bot.start, bot.length = float64(random.IntN(24*60)), drawBetween(random, 10, 90)
		}
	})
	// changedHabits replace one office on some day, by one with other hours or in another region.
	changedHabits = workload{"changed", func(random *rand.Rand, dayCount int) []team {
		teams := createTwoOffices(random, dayCount)
		successor := teams[1]
		successor.firstDay = dayCount/2 + random.IntN(dayCount/2)
		teams[1].endDay = successor.firstDay
		if random.IntN(3) == 0 {
			successor.siteIndex = (successor.siteIndex + 1 + random.IntN(len(sites)-1)) % len(sites)
		} else {
			successor.start += drawBetween(random, 60, 300) * float64(2*random.IntN(2)-1)
		}
		return append(teams, successor)
	}}
	newWorkspace = workload{"new", func(random *rand.Rand, dayCount int) []team {
		teams := createTwoOffices(random, dayCount)
		teams[0].firstDay = dayCount/2 + random.IntN(dayCount/2)
		teams[1].firstDay = teams[0].firstDay + random.IntN(4)
		return teams
	}}
)
