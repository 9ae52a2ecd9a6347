package bench

import (
	"encoding/csv"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// writeDiagnostics writes slow-requests.csv and shard-writes.csv to directory, unless that is empty.
func (g *generator) writeDiagnostics(directory string) error {
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writeCSV(filepath.Join(directory, "slow-requests.csv"), g.listSlowRequests),
		writeCSV(filepath.Join(directory, "shard-writes.csv"), g.listShardWrites))
}

func writeCSV(path string, listRows func(addRow func(fields ...string))) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := csv.NewWriter(file)
	listRows(func(fields ...string) { _ = writer.Write(fields) }) // writer.Error returns the first failure.
	writer.Flush()
	return errors.Join(writer.Error(), file.Close())
}

func formatFloat(value float64) string { return strconv.FormatFloat(value, 'f', 3, 64) }

func toMillis(duration time.Duration) float64 { return float64(duration) / float64(time.Millisecond) }

// listSlowRequests lists every slow read and every failed request, in the warm-up too.
func (g *generator) listSlowRequests(addRow func(...string)) {
	w := g.workload
	addRow("scenario_time", "real_time", "replay_seconds", "shard", "home_region", "region", "command", "key", "latency_ms", "lag_ms",
		"measured", "faulted", "arrival_read", "minutes_since_arrival", "write_in_flight", "cause", "error")
	for s := range g.listSamples() {
		if s.cause == "" && s.errorText == "" {
			continue
		}
		shard, scenarioTime := w.Shards[s.row.shard], w.toScenarioTime(s.scheduled)
		sinceArrival := time.Duration(float64(s.scheduled-s.row.arrivalStart) * scenarioDay.Seconds() / w.DaySeconds)
		addRow(scenarioTime.UTC().Format(time.RFC3339), g.Origin.Add(s.scheduled).UTC().Format("2006-01-02T15:04:05.000Z"),
			formatFloat(s.scheduled.Seconds()), shard.Name, shard.HomeRegion, w.Regions[s.row.region], s.kind.String(),
			w.shards.FormatKey(s.key), formatFloat(toMillis(s.latency())), formatFloat(toMillis(s.lag())),
			strconv.FormatBool(s.isMeasured), strconv.FormatBool(s.isFaulted), strconv.FormatBool(s.isArrivalRead),
			formatFloat(sinceArrival.Minutes()), strconv.FormatBool(s.hasWriteRace), s.cause, s.errorText)
	}
}

// listShardWrites lists the measured writes' total latency and total floor, per shard and region.
func (g *generator) listShardWrites(addRow func(...string)) {
	w := g.workload
	totals := map[int]*counters{}
	for s := range g.listSamples() {
		if s.kind.IsWrite() && s.isMeasured && !s.isFaulted {
			pair, counts := int(s.row.shard)*len(w.Regions)+int(s.row.region), s.count()
			if totals[pair] == nil {
				totals[pair] = new(counters)
			}
			totals[pair].merge(&counts)
		}
	}
	addRow("shard", "home_region", "region", "multi_region", "writes", "total_ms", "floor_ms")
	for _, pair := range slices.Sorted(maps.Keys(totals)) {
		shard, total := pair/len(w.Regions), totals[pair]
		addRow(w.Shards[shard].Name, w.Shards[shard].HomeRegion, w.Regions[pair%len(w.Regions)],
			strconv.FormatBool(g.plan.isMultiRegion[shard]), strconv.FormatInt(total[requestCounter], 10),
			formatFloat(divide(total[writeMicrosCounter], 1000)), formatFloat(divide(total[writeFloorMicrosCounter], 1000)))
	}
}
