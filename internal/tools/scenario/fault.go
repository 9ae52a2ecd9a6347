package scenario

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/platform/csvtable"
)

// Fault is a row of faults.csv.
type Fault struct {
	// Time is on the scenario's clock.
	Time   time.Time
	Action string
	// Target is a region (tokyo), a node (tokyo-1) or a link (tokyo/frankfurt).
	Target string
	// Duration is the real time until the fault is undone, or 0 for never.
	Duration time.Duration
	Value    float64
}

var faultColumns = []string{"time", "action", "target", "seconds", "value"}

var (
	targetKindsByAction = map[string][]string{
		"kill": {"region", "node"}, "pause": {"region", "node"}, "wipe": {"node"}, "rollback": {"node"},
		"partition": {"region", "node", "link"}, "partition_one_way": {"link"}, "cap": {"link"},
		"clock_step": {"region", "node"}, "clock_rate": {"region", "node"},
	}
	faultActions = slices.Sorted(maps.Keys(targetKindsByAction))
)

func (c *Config) parseFault(record *csvtable.Record) Fault {
	fault := Fault{Time: record.Time(0), Action: record.Choice(1, faultActions), Target: record.Text(2)}
	if kinds := targetKindsByAction[fault.Action]; !slices.Contains(kinds, c.classifyTarget(fault.Target)) {
		record.Reject(2, "a "+strings.Join(kinds, " or ")+" of this scenario")
	}
	seconds := record.Number(3)
	if seconds < 0 || seconds > 1e9 {
		record.Reject(3, "0 to 1000000000 seconds")
	}
	fault.Duration = time.Duration(seconds * float64(time.Second))
	if record.OptionalText(4) != "" {
		fault.Value = record.Number(4)
	}
	if fault.Action == "cap" && fault.Value <= 0 {
		record.Reject(4, "more than 0 Mbit/s")
	}
	if fault.Action == "clock_rate" && (fault.Value < 0.95 || fault.Value > 1.05) {
		record.Reject(4, "a rate from 0.95 to 1.05")
	}
	return fault
}

// classifyTarget returns region, node or link, or "" if the scenario has no such target.
func (c *Config) classifyTarget(target string) string {
	if slices.Contains(c.Regions, target) {
		return "region"
	}
	if from, to, _ := strings.Cut(target, "/"); from != to && slices.Contains(c.Regions, from) && slices.Contains(c.Regions, to) {
		return "link"
	}
	if index := strings.LastIndexByte(target, '-'); index > 0 && slices.Contains(c.Regions, target[:index]) {
		if number, err := strconv.Atoi(target[index+1:]); err == nil && number >= 1 && number <= c.NodesPerRegion {
			return "node"
		}
	}
	return ""
}
