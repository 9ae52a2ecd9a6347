package blackbox

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// replyDeadline is the documented 1.8 s, with an allowance for scheduling.
	replyDeadline = 2050 * time.Millisecond
	// recoveryDeadline is the documented limit of a delay during a handoff or a failure.
	recoveryDeadline = 5 * time.Second
)

// checkTiming returns the broken promises that an overloaded machine can also cause.
func checkTiming(h *history) []violation {
	var v verdict
	for _, o := range h.Operations {
		if o.Node == commandLineNode || h.wasNodeStopped(o) {
			continue
		}
		if o.Kind != kindTail && o.Return-o.Call > replyDeadline && !h.isPopDelayedByFault(o) {
			v.reject("reply after the deadline", o)
		}
		if o.Outcome != refused && o.Outcome != unknown || o.Model == dropModel {
			continue
		}
		switch faults := h.listRecentFaults(o); {
		case len(faults) == 0:
			v.reject("error without a fault", o)
		case len(faults) == 1 && faults[0].shouldBeMasked(o):
			v.reject(fmt.Sprintf("error over 5 s into a single %s: %s", faults[0].Action, faults[0].Target), o)
		}
	}
	return v.violations
}

// isPopDelayedByFault reports whether o is a pop that has waited for its result during a fault, and at most recoveryDeadline beyond it.
func (h *history) isPopDelayedByFault(o *operation) bool {
	isPop := slices.ContainsFunc(o.Commands, func(words []string) bool { return words[0] == "ZPOPMIN" || words[0] == "HGETDEL" })
	return isPop && o.Outcome != unknown && slices.ContainsFunc(h.listRecentFaults(o), func(fault faultInterval) bool {
		return o.Return <= fault.End+recoveryDeadline
	})
}

// listRecentFaults returns the faults that can explain an error of o. A graceful restart or a wrong clock cannot.
func (h *history) listRecentFaults(o *operation) []faultInterval {
	return slices.DeleteFunc(slices.Clone(h.Faults), func(fault faultInterval) bool {
		isHarmless := fault.Action == "exit" || strings.HasPrefix(fault.Action, "clock")
		return isHarmless || o.Return < fault.Start || fault.End+recoveryDeadline < o.Call
	})
}

// shouldBeMasked reports whether the cluster has had time to recover from the fault for clients of o's node.
func (f faultInterval) shouldBeMasked(o *operation) bool {
	isOutage := slices.Contains([]string{"kill", "pause", "partition", "partition_one_way"}, f.Action)
	return isOutage && !strings.HasPrefix(o.Node, f.Target) && o.Call > f.Start+recoveryDeadline
}

// writeGap is an interval in which a shard acknowledged no write from any region.
type writeGap struct {
	shard           string
	start, duration time.Duration
}

func (g writeGap) String() string {
	return fmt.Sprintf("%s acknowledged no write for %.2f s from %.1f", g.shard, g.duration.Seconds(), g.start.Seconds())
}

func listWriteGaps(h *history, shard string, end time.Duration) (gaps []writeGap) {
	times := []time.Duration{end}
	for _, o := range h.Operations {
		if o.Token != "" && o.Outcome == succeeded && o.Return < end && strings.HasPrefix(o.Object, "{"+shard+"}") {
			times = append(times, o.Return)
		}
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		gaps = append(gaps, writeGap{shard, times[index-1], times[index] - times[index-1]})
	}
	return gaps
}

// describeWriteGaps lists the gaps above recoveryDeadline.
func describeWriteGaps(h *history, shards []string, end time.Duration) (lines []string) {
	for _, shard := range shards {
		for _, gap := range listWriteGaps(h, shard, end) {
			if gap.duration > recoveryDeadline {
				lines = append(lines, gap.String())
			}
		}
	}
	return lines
}

func summarizeHistory(h *history) string {
	outcomes, localReadCount := map[outcome]int{}, 0
	for _, o := range h.Operations {
		outcomes[o.Outcome]++
		if o.Outcome == succeeded && o.Token == "" && o.Return-o.Call < 30*time.Millisecond {
			localReadCount++
		}
	}
	actions := map[string]int{}
	for _, fault := range h.Faults {
		actions[fault.Action]++
	}
	return fmt.Sprintf("%d operations, %d local reads, outcomes %v, faults %v", len(h.Operations), localReadCount, outcomes, actions)
}

var digitPattern = regexp.MustCompile(`[0-9]+`)

// describeViolations prints the count and the first examples of each rule and class of object.
func describeViolations(violations []violation) string {
	const exampleCount = 2
	slices.SortStableFunc(violations, func(a, b violation) int { return cmp.Compare(a.evidence[0].Call, b.evidence[0].Call) })
	var text strings.Builder
	counts := map[string]int{}
	for _, v := range violations {
		rule, _, _ := strings.Cut(v.rule, ":")
		rule += " " + digitPattern.ReplaceAllString(v.evidence[0].Object, "")
		if counts[rule]++; counts[rule] <= exampleCount {
			fmt.Fprintln(&text, v)
		}
	}
	return fmt.Sprintf("%v\n%s", counts, text.String())
}
