package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/csvtable"
)

// MaxGeneratedShards limits GenerateOptions.ShardCount, because all rows are sorted in memory.
const MaxGeneratedShards = 50_000

const maxShardBytes int64 = 1e12

// GenerateOptions select a scenario. Equal options give equal files.
type GenerateOptions struct {
	// Preset is one of PresetNames.
	Preset string
	Seed   int64
	// ShardCount and DaySeconds override the preset unless they are 0. The link capacity scales with both.
	ShardCount int
	DaySeconds float64
	// ShardBytes overrides the preset's mean shard size unless it is 0.
	ShardBytes int64
	// DayOffset moves the replay of real-sizes from Monday to a later weekday. Hinted teams have history since that week's Monday.
	DayOffset int
}

// Generate writes a scenario into directory, which must be empty or absent.
func Generate(directory string, options GenerateOptions) error {
	recipe, err := options.resolvePreset()
	if err != nil {
		return err
	}
	g, err := newGenerator(recipe, recipe.createConfig(options.Preset, options.Seed))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty: it contains %s", directory, entries[0].Name())
	}
	if recipe.isWave {
		g.addWaveShards()
	} else {
		g.addShards()
	}
	slices.SortStableFunc(g.rows, func(a, b demandcsv.Row) int { return cmp.Compare(a.Start.Unix(), b.Start.Unix()) })
	return g.writeFiles(directory)
}

func (o GenerateOptions) resolvePreset() (preset, error) {
	recipe, ok := presets[o.Preset]
	switch {
	case !ok:
		return recipe, fmt.Errorf("unknown preset %q: expected one of %s", o.Preset, strings.Join(PresetNames(), ", "))
	case o.ShardCount < 0 || o.ShardCount > MaxGeneratedShards:
		return recipe, fmt.Errorf("shard count is %d: expected 1 to %d", o.ShardCount, MaxGeneratedShards)
	case o.DaySeconds != 0 && !(o.DaySeconds >= 1 && o.DaySeconds <= 86_400):
		return recipe, fmt.Errorf("day length is %v seconds: expected 1 to 86400", o.DaySeconds)
	case o.ShardBytes < 0 || o.ShardBytes > maxShardBytes:
		return recipe, fmt.Errorf("mean shard size is %d bytes: expected 1 to %d", o.ShardBytes, maxShardBytes)
	case o.DayOffset < 0 || o.DayOffset > 365 || o.DayOffset%7 > 4 || o.DayOffset > 0 && !recipe.isWave:
		return recipe, fmt.Errorf("day offset is %d: expected 0, or for real-sizes a weekday up to 365 days after Monday", o.DayOffset)
	}
	recipe.meanShardBytes = cmp.Or(float64(o.ShardBytes), recipe.meanShardBytes)
	recipe.measureStart, recipe.historyDays = recipe.measureStart.AddDate(0, 0, o.DayOffset), recipe.historyDays+o.DayOffset%7
	if o.ShardCount != 0 {
		recipe.linkMbitS *= max(float64(o.ShardCount)/float64(recipe.shardCount), 1)
		recipe.shardCount = o.ShardCount
	}
	if o.DaySeconds != 0 {
		recipe.linkMbitS *= max(recipe.daySeconds/o.DaySeconds, 1)
		recipe.daySeconds = o.DaySeconds
	}
	return recipe, nil
}

// createFaults returns two clock faults and a link cap that last throughout, and five outages that do not overlap, so
// that every shard keeps two healthy voters. The last outage loses a disk.
func (g *generator) createFaults() []Fault {
	regions := slices.Clone(g.config.Regions)
	drawLink := func() string {
		g.random.Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
		return regions[0] + "/" + regions[1]
	}
	start, span := g.config.MeasureStart, g.config.ReplayEnd.Sub(g.config.MeasureStart)
	realSpan := g.config.ToRealOffset(g.config.ReplayEnd) - g.config.ToRealOffset(start)
	faults := []Fault{
		{start, "clock_step", g.drawRegion(), realSpan * 3 / 4, float64(3600 * (2*g.random.IntN(2) - 1))},
		{start, "clock_rate", g.drawRegion(), realSpan * 3 / 4, float64(96+8*g.random.IntN(2)) / 100},
		{start, "cap", drawLink(), realSpan / 2, g.config.LinkMbitS / 4},
	}
	outages := []Fault{
		{Action: "kill", Target: g.drawRegion()}, {Action: "pause", Target: g.drawRegion()},
		{Action: "partition", Target: g.drawRegion()}, {Action: "partition_one_way", Target: drawLink()},
	}
	g.random.Shuffle(len(outages), func(a, b int) { outages[a], outages[b] = outages[b], outages[a] })
	outages = append(outages, Fault{Action: []string{"wipe", "rollback"}[g.random.IntN(2)], Target: g.drawRegion() + "-1"})
	for index, outage := range outages {
		outage.Time = start.Add(span*time.Duration(index)/5 + g.drawMinutes(0, 30))
		outage.Duration = (realSpan / 100 * time.Duration(4+g.random.IntN(5))).Round(time.Millisecond)
		faults = append(faults, outage)
	}
	return faults
}

func (g *generator) writeFiles(directory string) error {
	encodedConfig, err := json.MarshalIndent(g.config, "", "  ")
	if err != nil {
		return err
	}
	err = errors.Join(
		os.WriteFile(filepath.Join(directory, configFileName), append(encodedConfig, '\n'), 0o644),
		writeFile(filepath.Join(directory, "shards.csv"), func(output io.Writer) error {
			return csvtable.Write(output, shardColumns, slices.Values(g.shards), formatShard)
		}),
		writeFile(filepath.Join(directory, "demand.csv.gz"), func(output io.Writer) error {
			compressor := gzip.NewWriter(output)
			return errors.Join(demandcsv.WriteRows(compressor, slices.Values(g.rows)), compressor.Close())
		}),
		writeFile(filepath.Join(directory, "hints.csv"), func(output io.Writer) error {
			return demandcsv.WriteHints(output, slices.Values(g.hints))
		}),
	)
	if err != nil || !g.preset.hasFaults {
		return err
	}
	return writeFile(filepath.Join(directory, "faults.csv"), func(output io.Writer) error {
		return csvtable.Write(output, faultColumns, slices.Values(g.createFaults()), formatFault)
	})
}

func formatShard(shard Shard) []string {
	return []string{shard.Name, shard.HomeRegion, strconv.FormatInt(shard.SizeBytes, 10)}
}

func formatFault(fault Fault) []string {
	return []string{
		csvtable.FormatTime(fault.Time), fault.Action, fault.Target,
		csvtable.FormatNumber(fault.Duration.Seconds()), csvtable.FormatNumber(fault.Value),
	}
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
