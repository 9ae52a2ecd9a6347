package simulator

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount       = flag.Uint64("seed-count", 200, "the number of seeds that TestSeeds runs")
	mixesVersions   = flag.Bool("mixed-versions", false, "make TestTrace print a seed of TestMixedVersions")
	maxFailureCount = flag.Int("max-failures", 20, "the number of failed seeds after which TestSeeds stops")
	failurePattern  = flag.String("failure-pattern", "", "a regular expression that selects the failures that TestSeeds reports")
	logFingerprints = flag.Bool("fingerprints", false, "make TestSeeds log the fingerprint of each deterministic run")
	traceSeed       = flag.Uint64("trace-seed", 0, "the seed that TestTrace prints to standard output")
	traceShard      = flag.String("trace-shard", "", "the name of a shard whose messages TestTrace also prints")
)

// reportedRecoveryTime selects the seeds that come close to failing.
const reportedRecoveryTime = maxRecoveryTime * 9 / 10

// expectedCoverage lists what any 200 seeds reach.
var expectedCoverage = []string{
	"conditional_commit", "timed_write", "fast_entry",
	"success", "refusal", "unknown_outcome", "local_read", "learner_read", "change", "term", "voter_swap", "replica_removal", "bulk_byte",
	"retried_attempt", "relayed_attempt", "old_disk_detection", "restart_during_persistent_fault", "rollback", "returned_volume",
	"address_reuse", "accepted_loss", "salvage", "expiry", "once_reply", "hot_key_read", "compared_byte", "rebuild",
	"returning_holder_grant",
	"cache_hit", "cache_miss", "cache_wait", "cache_resumption", "cache_fill", "cache_evicted_byte",
	"compressed_batch", "preference_1", "preference_2", "preference_3",
}

func TestSeeds(t *testing.T) { runSeeds(t, false, *seedCount, expectedCoverage) }

// TestMixedVersions runs a quarter of -seed-count.
func TestMixedVersions(t *testing.T) {
	runSeeds(t, true, max(*seedCount/4, 1), []string{"next_version_entry", "skipped_node", "unsupported_binary"})
}

func runSeeds(t *testing.T, mixesVersions bool, count uint64, expectedCoverage []string) {
	var (
		mutex         sync.Mutex
		group         errgroup.Group
		failureCount  int
		recoveryTimes []time.Duration
		coverage      = make(Coverage)
		pattern       = regexp.MustCompile(*failurePattern)
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	isStopped := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return failureCount >= *maxFailureCount
	}
	for seed := *firstSeed; seed < *firstSeed+count && !isStopped(); seed++ {
		group.Go(func() error {
			result := Run(Options{Seed: seed, MixesVersions: mixesVersions})
			mutex.Lock()
			defer mutex.Unlock()
			if result.Err != nil && pattern.MatchString(result.Err.Error()) {
				failureCount++
				t.Errorf("seed %d: %v", seed, result.Err)
			}
			if *logFingerprints && !result.Plan.UsesPebble {
				t.Logf("fingerprint of seed %d: %x", seed, result.Fingerprint)
			}
			if result.RecoveryTime > reportedRecoveryTime {
				t.Logf("seed %d recovered after %v", seed, result.RecoveryTime)
			}
			recoveryTimes = append(recoveryTimes, result.RecoveryTime.Round(time.Millisecond))
			for name, count := range result.Coverage {
				coverage[name] += count
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	slices.Sort(recoveryTimes)
	runCount := len(recoveryTimes)
	t.Logf("%d of %d seeds failed; recovery time: median %v, p99 %v, maximum %v",
		failureCount, runCount, recoveryTimes[runCount/2], recoveryTimes[runCount*99/100], recoveryTimes[runCount-1])
	t.Logf("coverage: %v", coverage)
	for _, name := range expectedCoverage {
		if *seedCount >= 200 && runCount == int(count) && coverage[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if newSimulation(Options{Seed: seed}).plan.UsesPebble {
				t.Skip("the engine's background work decides which unsynced writes survive a crash")
			}
			var firstTrace, secondTrace bytes.Buffer
			first, second, untraced := Run(Options{Seed: seed, Trace: &firstTrace}), Run(Options{Seed: seed, Trace: &secondTrace}), Run(Options{Seed: seed})
			if first.Fingerprint != second.Fingerprint || first.Fingerprint != untraced.Fingerprint || !maps.Equal(first.Coverage, second.Coverage) {
				t.Errorf("three runs have the fingerprints %x, %x and %x", first.Fingerprint, second.Fingerprint, untraced.Fingerprint)
			} else if first.Err == nil && !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
				t.Error("two runs have different traces")
			}
		})
	}
}

func TestTrace(t *testing.T) {
	if *traceSeed == 0 {
		t.Skip("set -trace-seed to print a run")
	}
	if err := Run(Options{Seed: *traceSeed, MixesVersions: *mixesVersions, Trace: os.Stdout, TraceShard: *traceShard}).Err; err != nil {
		t.Fatal(err)
	}
}
