package main

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// histogram has 16 buckets per doubling of microseconds.
type histogram map[int]int

func (h histogram) add(duration time.Duration) {
	h[int(16*math.Log2(max(float64(duration.Microseconds()), 1)))]++
}

func getBucketMilliseconds(bucket int) float64 { return math.Exp2((float64(bucket)+0.5)/16) / 1000 }

func (h histogram) countFrom(milliseconds float64) (count int) {
	for bucket, bucketCount := range h {
		if getBucketMilliseconds(bucket) >= milliseconds {
			count += bucketCount
		}
	}
	return count
}

func (h histogram) computeQuantile(share float64) float64 {
	remaining := share * float64(h.countFrom(0))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if remaining -= float64(h[bucket]); remaining <= 0 {
			return getBucketMilliseconds(bucket)
		}
	}
	return 0
}

// interval describes the requests of one group that were scheduled in one second.
type interval struct {
	Reads, Writes, Lag                                          histogram
	ScheduledCount, ReadErrorCount, WriteErrorCount, Violations int
	Errors                                                      map[string]int
}

func newInterval() *interval {
	return &interval{Reads: histogram{}, Writes: histogram{}, Lag: histogram{}, Errors: map[string]int{}}
}

func addCounts[K comparable](sum, counts map[K]int) {
	for name, count := range counts {
		sum[name] += count
	}
}

func (i *interval) merge(other *interval) {
	addCounts(i.Reads, other.Reads)
	addCounts(i.Writes, other.Writes)
	addCounts(i.Lag, other.Lag)
	addCounts(i.Errors, other.Errors)
	i.ScheduledCount += other.ScheduledCount
	i.ReadErrorCount += other.ReadErrorCount
	i.WriteErrorCount += other.WriteErrorCount
	i.Violations += other.Violations
}

var groupNames = []string{"others", "giant", "moved"}

const (
	groupOthers = iota
	groupGiant
	groupMoved
)

type nodeSample struct{ CPUSeconds, LoopSeconds, ExpiredLeaseCount, MaxBusy, Busy, Stops, StopWait, Stopped, LockWait, Collections float64 }

type record struct {
	StepSeconds int
	Intervals   [][]*interval           // By group and second.
	Samples     map[string][]nodeSample // By node and step boundary.
}

func fetchNodeSample(address string) (sample nodeSample) {
	response, err := (&http.Client{Timeout: 3 * time.Second}).Get("http://" + address + "/metrics")
	if err != nil {
		return sample
	}
	defer response.Body.Close()
	fields := map[string]*float64{"process_cpu_seconds_total": &sample.CPUSeconds,
		"sunkv_event_loop_busy_seconds_total": &sample.LoopSeconds, "sunkv_expired_promises_total": &sample.ExpiredLeaseCount,
		"go_gc_duration_seconds_count":           &sample.Collections,
		"sunkv_partition_max_busy_seconds_total": &sample.MaxBusy, "sunkv_partition_busy_seconds_total": &sample.Busy, "sunkv_partition_stops_total": &sample.Stops,
		"sunkv_partition_stop_wait_seconds_total": &sample.StopWait, "sunkv_partition_stopped_seconds_total": &sample.Stopped, "sunkv_node_lock_wait_seconds_total": &sample.LockWait}
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		name, value, _ := strings.Cut(scanner.Text(), " ")
		name, _, _ = strings.Cut(name, "{")
		if field := fields[name]; field != nil {
			number, _ := strconv.ParseFloat(value, 64)
			*field = max(*field, number)
		}
	}
	return sample
}

// describeUsage gives the CPU time of tokyo's nodes and of the others, the busiest loop of the others, and tokyo's loops.
func describeUsage(r record, step int) string {
	var own nodeSample
	var otherCores, otherLoop float64
	for name, samples := range r.Samples {
		before, after, seconds := samples[step], samples[step+1], float64(r.StepSeconds)
		cores, loop, maxBusy := (after.CPUSeconds-before.CPUSeconds)/seconds, (after.LoopSeconds-before.LoopSeconds)/seconds, (after.MaxBusy-before.MaxBusy)/seconds
		if !strings.HasPrefix(name, "tokyo") {
			otherCores, otherLoop = otherCores+cores, max(otherLoop, loop, maxBusy)
			continue
		}
		own = nodeSample{
			CPUSeconds: own.CPUSeconds + cores, LoopSeconds: max(own.LoopSeconds, loop), MaxBusy: maxBusy, Busy: (after.Busy - before.Busy) / seconds,
			Stops: (after.Stops - before.Stops) / seconds, StopWait: (after.StopWait - before.StopWait) / seconds,
			Stopped: (after.Stopped - before.Stopped) / seconds, LockWait: (after.LockWait - before.LockWait) / seconds,
			Collections:       after.Collections - before.Collections,
			ExpiredLeaseCount: own.ExpiredLeaseCount + after.ExpiredLeaseCount - before.ExpiredLeaseCount,
		}
	}
	text := fmt.Sprintf("%.2f %.1f %.2f|%.2f", own.CPUSeconds, otherCores, otherLoop, own.LoopSeconds)
	if own.Busy != 0 {
		text += fmt.Sprintf(" %.2f %.2f|%.0f %.1f %.1f %.1f", own.MaxBusy, own.Busy, own.Stops, 100*own.StopWait, 100*own.Stopped, 100*own.LockWait)
	}
	if own.Collections > 0 {
		text += fmt.Sprintf(" gc=%.0f", own.Collections)
	}
	if own.ExpiredLeaseCount > 0 {
		text += fmt.Sprintf(" expired=%.0f", own.ExpiredLeaseCount)
	}
	return text
}

// printReport returns the number of violations. The first step is the warm-up, and counts only for those.
func printReport(records []record, slowLimit float64) (violationCount int) {
	fmt.Println("k/s ok% slow% r50 r99 w50 w99 lag|cores others otherloop|loop max sum|stops wait% held% lock%")
	stepSeconds, errorCounts, heldRate := records[0].StepSeconds, map[string]int{}, 0
	for step := range len(records[0].Intervals[0]) / stepSeconds {
		offeredRate, isHeld := 0, step > 0
		for group := range groupNames {
			sum := newInterval()
			for _, r := range records {
				for _, i := range r.Intervals[group][step*stepSeconds:][:stepSeconds] {
					sum.merge(i)
				}
			}
			violationCount += sum.Violations
			if sum.ScheduledCount == 0 || step == 0 {
				continue
			}
			addCounts(errorCounts, sum.Errors)
			readCount, writeCount := sum.Reads.countFrom(0), sum.Writes.countFrom(0)
			failedCount := sum.ScheduledCount - readCount - writeCount
			failedShare := float64(failedCount) / float64(sum.ScheduledCount)
			slowShare := float64(sum.Reads.countFrom(10)+sum.ReadErrorCount) / float64(max(readCount+sum.ReadErrorCount, 1))
			offeredRate, isHeld = offeredRate+sum.ScheduledCount/stepSeconds, isHeld && failedShare <= 1e-4 && slowShare <= slowLimit
			fmt.Printf("%d %.4g %.2f %.1f %.1f %.0f %.0f %.0f|%s\n", (sum.ScheduledCount/stepSeconds+500)/1000, 100-100*failedShare, 100*slowShare,
				sum.Reads.computeQuantile(0.5), sum.Reads.computeQuantile(0.99), sum.Writes.computeQuantile(0.5), sum.Writes.computeQuantile(0.99),
				sum.Lag.computeQuantile(0.99), describeUsage(records[0], step))
		}
		if isHeld {
			heldRate = max(heldRate, offeredRate)
		}
	}
	names := slices.SortedFunc(maps.Keys(errorCounts), func(a, b string) int { return cmp.Compare(errorCounts[b], errorCounts[a]) })
	for _, name := range names[:min(len(names), 3)] {
		fmt.Printf("%d: %s\n", errorCounts[name], name)
	}
	fmt.Printf("%d violations; held %d requests/s\n", violationCount, heldRate)
	return violationCount
}
