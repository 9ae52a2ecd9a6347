package scale_test

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
)

const (
	// An hour lasts 20 s. Until the dense shards' users arrive, three links of waveLinkMbitS carry at most 15 MB.
	waveHour       = 20 * time.Second
	waveLinkMbitS  = 0.4
	waveValueBytes = 10_000
	// stalledLinkMbitS holds the copies back until all are requested.
	stalledLinkMbitS = 0.01
)

// shardGroup describes equal shards whose users arrive in targetRegion every day at arrival.
type shardGroup struct {
	prefix                               string
	shardCount, recordCount, readsPerDay int
	arrival                              time.Duration
}

// The dense shards have 5 times the reads per byte of the others, and alone exceed the links. Any other order, by deadline,
// by reads or by size, would begin with a sparse group.
var (
	denseGroup   = shardGroup{prefix: "dense", shardCount: 80, recordCount: 20, readsPerDay: 40_000, arrival: 5 * time.Hour}
	sparseGroups = []shardGroup{
		{prefix: "large", shardCount: 4, recordCount: 120, readsPerDay: 48_000, arrival: 4 * time.Hour},
		{prefix: "small", shardCount: 4, recordCount: 15, readsPerDay: 6_000, arrival: 4 * time.Hour},
	}
)

// lateWave is a cluster that copies more than fits before denseArrival.
type lateWave struct {
	testCluster
	shardCount   int
	denseArrival time.Time
}

func startLateWave(t testing.TB, nodesPerRegion int) lateWave {
	c, _ := startCluster(t, nodesPerRegion, "predictive")
	wave := lateWave{testCluster: c}
	origin := time.Date(2030, time.January, 8, 0, 0, 0, 0, time.UTC)
	history := "start,minutes,shard,region,reads,writes\n"
	for _, group := range append([]shardGroup{denseGroup}, sparseGroups...) {
		names := generateNames(group.prefix, group.shardCount)
		c.preload(homeRegion, names, group.recordCount, waveValueBytes)
		wave.shardCount += len(names)
		for _, name := range names {
			for day := -14; day < 0; day++ {
				start := origin.AddDate(0, 0, day).Add(group.arrival).Format(time.RFC3339)
				history += fmt.Sprintf("%s,480,%s,%s,%d,%d\n", start, name, targetRegion, group.readsPerDay, group.readsPerDay/20)
			}
		}
	}
	now := time.Now()
	wave.denseArrival = now.Add(time.Duration(denseGroup.arrival.Hours()) * waveHour)
	clock := map[string]any{"real_origin": now, "scenario_origin": origin, "day_seconds": 24 * waveHour.Seconds()}
	c.patchSettings(map[string]any{"link_mbit_s": stalledLinkMbitS, "scenario_clock": clock})
	c.check(c.newAdminClient(homeRegion).Upload(c.Context(), http.MethodPost, "/v1/demand", "text/csv", strings.NewReader(history), nil))
	testwait.Until(t, "all copies are requested", func() bool { return wave.readBacklog().ShardCount == wave.shardCount })
	c.patchSettings(map[string]any{"link_mbit_s": waveLinkMbitS})
	testwait.Until(t, "the backlog uses the new capacity", func() bool { return wave.readBacklog().BytesPerSecond > 1.5*waveLinkMbitS*1e6/8 })
	return wave
}

func (w lateWave) readBacklog() adminapi.Backlog {
	var status adminapi.Status
	w.check(w.newAdminClient(targetRegion).Get(w.Context(), "/v1/status", &status))
	return status.Staging
}

// readWarning returns the number of late copies that `sunkv status` announces at least an hour ahead.
func (w lateWave) readWarning() int {
	output, _ := processcluster.RunCommand(w, "status", "--admin", w.findNode(homeRegion).AdminAddress)
	match := regexp.MustCompile(`staging_late: (\d+) of \d+ shard copies .* deadline is in [1-9] h.*`).FindStringSubmatch(output)
	if match == nil {
		w.Fatalf("status has no warning an hour or more ahead:\n%s", output)
	}
	w.Log(match[0])
	lateCount, _ := strconv.Atoi(match[1])
	return lateCount
}

// countCopied returns how many shards of groups have a complete copy in targetRegion.
func (w lateWave) countCopied(groups ...shardGroup) (count int) {
	var requests errgroup.Group
	var mutex sync.Mutex
	for _, group := range groups {
		for _, name := range generateNames(group.prefix, group.shardCount) {
			requests.Go(func() error {
				var reply adminapi.Copies
				err := w.newAdminClient(targetRegion).Get(w.Context(), "/v1/shard/copies?name="+url.QueryEscape(name), &reply)
				mutex.Lock()
				defer mutex.Unlock()
				if slices.ContainsFunc(reply.Copies, func(held adminapi.Copy) bool {
					return held.Region == targetRegion && held.Kind != adminapi.CopyKindIncomplete
				}) {
					count++
				}
				return err
			})
		}
	}
	w.check(requests.Wait())
	return count
}

func TestLateWaveCopiesTheDensestShardsFirst(t *testing.T) {
	const copiedCount, minLateCount = 8, 13
	wave := startLateWave(t, 1)
	if lateCount := wave.readWarning(); lateCount < minLateCount || lateCount > wave.shardCount-copiedCount {
		t.Errorf("status announces %d late copies, expected %d to %d", lateCount, minLateCount, wave.shardCount-copiedCount)
	}
	testwait.Until(t, "the first copies are complete", func() bool { return wave.readBacklog().ShardCount <= wave.shardCount-copiedCount })
	if denseCount, sparseCount := wave.countCopied(denseGroup), wave.countCopied(sparseGroups...); denseCount < copiedCount || sparseCount > 0 {
		t.Errorf("%d dense and %d sparse shards are copied, expected at least %d and none", denseCount, sparseCount, copiedCount)
	}
}

// BenchmarkLateWave compares the warning with what happens until the users arrive.
func BenchmarkLateWave(b *testing.B) {
	wave := startLateWave(b, 3)
	time.Sleep(waveHour / 4)
	announcedCount := wave.readWarning()
	time.Sleep(time.Until(wave.denseArrival))
	denseCount, sparseCount := wave.countCopied(denseGroup), wave.countCopied(sparseGroups...)
	lateCount := wave.shardCount - denseCount - sparseCount
	b.Logf("%d late copies were announced, and %d are late; %d dense and %d sparse shards are copied", announcedCount, lateCount, denseCount, sparseCount)
	if sparseCount > 0 || max(announcedCount-lateCount, lateCount-announcedCount) > wave.shardCount/10 {
		b.Error("expected no sparse shard to be copied, and a warning that is right within 10% of the wave")
	}
}
