package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
	_ "time/tzdata" // Generated demand must not depend on the host having a time zone database.

	"sunkv/internal/placement/demandcsv"
)

const (
	readsPerWrite = 20
	// outlierProbability is how often a start or an end deviates by three times its usual jitter.
	outlierProbability = 0.04
)

// generator accumulates the tables of one scenario.
type generator struct {
	preset    preset
	config    Config
	random    *rand.Rand
	locations []*time.Location
	// firstDate is midnight UTC on day 0 of the history.
	firstDate time.Time
	dayCount  int

	shards []Shard
	rows   []demandcsv.Row
	hints  []demandcsv.Hint
}

func newGenerator(recipe preset, config Config) (*generator, error) {
	g := &generator{
		preset: recipe, config: config, random: rand.New(rand.NewPCG(uint64(config.Seed), 0)),
		firstDate: config.MeasureStart.Truncate(24*time.Hour).AddDate(0, 0, -recipe.historyDays),
		dayCount:  recipe.historyDays + recipe.measuredDays + 2,
	}
	for _, site := range sites {
		location, err := time.LoadLocation(site.timeZone)
		if err != nil {
			return nil, err
		}
		g.locations = append(g.locations, location)
	}
	return g, nil
}

func (g *generator) addShards() {
	var workloadByPercentile []workload
	for _, share := range g.preset.mix {
		workloadByPercentile = append(workloadByPercentile, slices.Repeat([]workload{share.workload}, share.percent)...)
	}
	for index := range g.preset.shardCount {
		g.addShard(index, workloadByPercentile[index*len(workloadByPercentile)/g.preset.shardCount])
	}
}

func (g *generator) addShard(index int, kind workload) {
	teams := kind.createTeams(g.random, g.dayCount)
	load := g.drawFactor(g.preset.loadSigma)
	shard := Shard{
		Name: fmt.Sprintf("%s-%04d", kind.name, index), HomeRegion: sites[teams[0].siteIndex].region,
		SizeBytes: max(int64(g.preset.meanShardBytes*load*g.drawFactor(0.5)), 10_000),
	}
	g.shards = append(g.shards, shard)
	dailyWrites := g.preset.meanDailyWrites * load
	for day := range g.dayCount {
		for _, team := range teams {
			g.addWorkday(shard.Name, team, day, dailyWrites*team.loadShare)
		}
		if day >= teams[0].firstDay && g.random.Float64() < g.preset.dailyVisitShare {
			g.addRow(shard.Name, g.drawRegion(), g.drawTime(day), g.drawMinutes(5, 60), dailyWrites/50)
		}
		if day >= teams[0].firstDay && g.random.Float64() < g.preset.dailyEventShare {
			g.addEvent(shard.Name, day, dailyWrites)
		}
	}
}

// addWorkday adds a team's rows for one day: a busy first hour, the rest of the morning, and the afternoon.
func (g *generator) addWorkday(shardName string, team team, day int, writes float64) {
	date, site, location := g.firstDate.AddDate(0, 0, day), sites[team.siteIndex], g.locations[team.siteIndex]
	attendance := team.attendance(day, date.Weekday())
	if team.isAutomated {
		location = time.UTC
	} else if slices.Contains(site.holidays, date.Format(time.DateOnly)) {
		attendance *= 0.08
	}
	if day < team.firstDay || team.endDay != 0 && day >= team.endDay || g.random.Float64() >= attendance {
		return
	}
	startMinute := team.start
	if team.startOffset != nil {
		startMinute += team.startOffset(day)
	}
	startError := g.drawError(team.jitter)
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, int(startMinute+startError), 0, 0, location)
	length := time.Duration(max(team.length-startError/2+1.5*g.drawError(team.jitter), 10)) * time.Minute
	writes *= g.drawFactor(0.35)
	rampUp, morning := min(time.Hour, length/4).Round(time.Minute), (length / 2).Round(time.Minute)
	afternoon := max(morning-time.Duration(team.breakLength)*time.Minute, time.Minute)
	g.addRow(shardName, site.region, start, rampUp, writes*0.25)
	g.addRow(shardName, site.region, start.Add(rampUp), morning-rampUp, writes*0.35)
	g.addRow(shardName, site.region, start.Add(2*morning-afternoon), afternoon, writes*0.4)
}

// addEvent adds a few hours of heavy demand. In the replay it may be announced, punctually or not, or cancelled.
func (g *generator) addEvent(shardName string, day int, writes float64) {
	start := g.drawTime(day).Truncate(30 * time.Minute)
	hint := demandcsv.Hint{Shard: shardName, Region: g.drawRegion(), Start: start, End: start.Add(g.drawMinutes(90, 300))}
	isAnnounced, isHeld := true, true
	switch g.random.IntN(8) {
	case 0:
		isAnnounced = false
	case 1:
		isHeld = false
	case 2:
		start = start.Add(g.drawMinutes(30, 120))
	case 3:
		start = start.Add(-g.drawMinutes(15, 60))
	}
	if isHeld {
		g.addRow(shardName, hint.Region, start, hint.End.Sub(hint.Start), writes)
	}
	if isAnnounced && hint.Start.After(g.config.ReplayStart) && hint.Start.Before(g.config.ReplayEnd) {
		g.hints = append(g.hints, hint)
	}
}

// addRow adds an interval of demand, split at the start of the replay and cut at its end.
func (g *generator) addRow(shardName, region string, start time.Time, length time.Duration, writes float64) {
	end := start.Add(length)
	for _, boundary := range []time.Time{g.config.ReplayStart, g.config.ReplayEnd} {
		duration := min(end.Sub(start), boundary.Sub(start))
		if duration <= 0 {
			continue
		}
		share := float64(duration) / float64(length)
		row := demandcsv.Row{
			Start: start.UTC(), Duration: duration, Shard: shardName, Region: region,
			Reads: g.drawCount(writes * share * readsPerWrite), Writes: g.drawCount(writes * share),
		}
		if row.Reads+row.Writes > 0 {
			g.rows = append(g.rows, row)
		}
		start = row.End()
	}
}

// drawFactor returns a log-normal factor with mean 1.
func (g *generator) drawFactor(sigma float64) float64 {
	return math.Exp(sigma * (g.random.NormFloat64() - sigma/2))
}

func (g *generator) drawError(jitter float64) float64 {
	if g.random.Float64() < outlierProbability {
		jitter *= 3
	}
	return jitter * g.random.NormFloat64()
}

// drawCount rounds mean up or down, without bias.
func (g *generator) drawCount(mean float64) int64 { return int64(mean + g.random.Float64()) }

func (g *generator) drawRegion() string { return sites[g.random.IntN(len(sites))].region }

func (g *generator) drawMinutes(low, high int) time.Duration {
	return time.Duration(low+g.random.IntN(high-low)) * time.Minute
}

func (g *generator) drawTime(day int) time.Time {
	return g.firstDate.AddDate(0, 0, day).Add(g.drawMinutes(0, 24*60))
}
