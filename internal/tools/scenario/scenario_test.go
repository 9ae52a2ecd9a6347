package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/csvtable"
)

func generateAndLoad(t *testing.T, options GenerateOptions) (*Scenario, []demandcsv.Row) {
	t.Helper()
	directory := t.TempDir()
	if err := Generate(directory, options); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csvtable.Collect(loaded.ReadDemand())
	if err != nil {
		t.Fatal(err)
	}
	return loaded, rows
}

func TestPresetsAreValidAndSeeded(t *testing.T) {
	for _, name := range PresetNames() {
		loaded, rows := generateAndLoad(t, GenerateOptions{Preset: name, Seed: 1, ShardCount: 50})
		_, sameRows := generateAndLoad(t, GenerateOptions{Preset: name, Seed: 1, ShardCount: 50})
		_, otherRows := generateAndLoad(t, GenerateOptions{Preset: name, Seed: 2, ShardCount: 50})
		if len(loaded.Shards) != 50 || !cmp.Equal(rows, sameRows) || cmp.Equal(rows, otherRows) {
			t.Errorf("%s: expected 50 shards, and demand that depends on the seed alone", name)
		}
		for _, row := range rows {
			if row.Start.Before(loaded.ReplayStart) && row.End().After(loaded.ReplayStart) || row.End().After(loaded.ReplayEnd) {
				t.Fatalf("%s: row %+v crosses the start or the end of the replay", name, row)
			}
		}
	}
}

func TestGeneratedOutagesDoNotOverlap(t *testing.T) {
	for seed := range int64(10) {
		loaded, _ := generateAndLoad(t, GenerateOptions{Preset: "faults", Seed: seed, ShardCount: 5})
		var previousEnd time.Duration
		outageCount := 0
		for _, fault := range loaded.Faults {
			if fault.Action == "cap" || strings.HasPrefix(fault.Action, "clock") {
				continue
			}
			start := loaded.ToRealOffset(fault.Time)
			if start < previousEnd+4*time.Second {
				t.Errorf("seed %d: %+v starts at %v, but the last outage ended at %v", seed, fault, start, previousEnd)
			}
			previousEnd, outageCount = start+fault.Duration, outageCount+1
		}
		if outageCount != 5 {
			t.Errorf("seed %d: %d outages, expected 5", seed, outageCount)
		}
	}
}

func TestHardPresetHasHolidaysAndClockChanges(t *testing.T) {
	_, rows := generateAndLoad(t, GenerateOptions{Preset: "hard", Seed: 1, ShardCount: 300})
	countByDate, minutesByDate := map[string]float64{}, map[string]float64{}
	for _, row := range rows {
		if row.Region == "frankfurt" && strings.HasPrefix(row.Shard, "global") {
			date := row.Start.Format(time.DateOnly)
			countByDate[date]++
			minutesByDate[date] += row.Start.Sub(row.Start.Truncate(24 * time.Hour)).Minutes()
		}
	}
	const beforeChange, easterMonday, afterChange = "2027-03-23", "2027-03-29", "2027-03-30"
	if countByDate[easterMonday] > countByDate[afterChange]/3 {
		t.Errorf("%v rows on a holiday, and %v on the next day", countByDate[easterMonday], countByDate[afterChange])
	}
	shift := minutesByDate[afterChange]/countByDate[afterChange] - minutesByDate[beforeChange]/countByDate[beforeChange]
	if shift < -80 || shift > -40 {
		t.Errorf("the clock change moved rows by %.0f minutes, expected about -60", shift)
	}
}

func TestGenerateKeepsExistingFiles(t *testing.T) {
	loaded, _ := generateAndLoad(t, GenerateOptions{Preset: "demo", ShardCount: 1})
	if err := Generate(loaded.Directory, GenerateOptions{Preset: "demo"}); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("error is %v, expected one about a directory that is not empty", err)
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	const demandHeader, faultHeader = "start,minutes,shard,region,reads,writes\n", "time,action,target,seconds,value\n"
	for _, test := range []struct{ fileName, content, expected string }{
		{"scenario.json", `{"regions": ["a", "b", "c"], "rtt_ms": [[0]]}`, "rtt_ms is [[0]]"},
		{"scenario.json", `{"day_second": 1}`, `unknown field "day_second"`},
		{"shards.csv", "shard,home_region,size_bytes\na,tokyo,1\na,tokyo,1\n", "shards.csv: row 3, column shard"},
		{"shards.csv.gz", "", "remove one"},
		{"faults.csv", faultHeader + "2027-06-15T00:00:00Z,wipe,tokyo,1,0\n", "expected a node of this scenario"},
		{"faults.csv", faultHeader + "2027-06-15T00:00:00Z,kill,tokyo-2,1,0\n", `invalid value "tokyo-2"`},
		{"faults.csv", faultHeader + "2027-06-15T00:00:00Z,clock_rate,tokyo,1,2\n", "0.95 to 1.05"},
		{"demand.csv.gz", demandHeader + "2027-06-15T00:00:00Z,1,other,tokyo,1,0\n", `column shard: invalid value "other"`},
		{"demand.csv.gz", demandHeader + "2027-06-15 01:00,1,global-0000,tokyo,1,0\n2027-06-15 00:00,1,global-0000,tokyo,1,0\n", "sort the rows"},
	} {
		valid, _ := generateAndLoad(t, GenerateOptions{Preset: "demo", ShardCount: 1})
		if err := os.WriteFile(filepath.Join(valid.Directory, test.fileName), []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(valid.Directory)
		if err == nil {
			_, err = csvtable.Collect(loaded.ReadDemand())
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s with %q: error is %v, expected it to contain %q", test.fileName, test.content, err, test.expected)
		}
	}
}
