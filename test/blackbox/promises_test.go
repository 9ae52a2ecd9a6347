package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults and the workload; thread scheduling still varies")
	loadDuration    = flag.Duration("duration", 10*time.Second, "duration of the load")
	binaryPath      = flag.String("binary", os.Getenv("SUNKV_TEST_BINARY"), "prebuilt sunkv binary (default: $SUNKV_TEST_BINARY, or build it)")
	firstPort       = flag.Int("port", 0, "first port of the cluster; 0 chooses free ports")
	nodesPerRegion  = flag.Int("nodes-per-region", 1, "nodes in each region")
	devFlags        = flag.String("dev-flags", "", "more flags for sunkv dev, separated by spaces, such as --no-latency")
	shardCount      = flag.Int("shards", 2, "number of shards that are under load and moved constantly")
	moveInterval    = flag.Duration("move-interval", 3*time.Second, "mean time between two pins of a shard")
	roundNames      = flag.String("faults", "single,lease", "fault rounds, separated by commas, or all")
	shouldDestroy   = flag.Bool("destroy-region", false, "kill one region for good after 60% of -duration")
	isTimingStrict  = flag.Bool("strict-timing", false, "fail on late replies and on errors without a fault; needs an idle machine")
	outputDirectory = flag.String("output-directory", "", "new directory that keeps the logs, the data and history.jsonl")
)

// run is the state of one test with a cluster.
type run struct {
	*cluster
	t               *testing.T
	start           time.Time
	load            context.Context // Done when the clients must stop.
	clients         sync.WaitGroup
	history         history
	workloads       []*shardWorkload
	backups         []backup
	serial          atomic.Int64
	randomCount     atomic.Uint64
	pinCount        atomic.Int64
	destroyedRegion atomic.Value
}

func (r *run) now() time.Duration { return time.Since(r.start) }

func (r *run) logf(format string, arguments ...any) {
	r.t.Logf("%7.2f %s", r.now().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *run) newRandom() *rand.Rand { return rand.New(rand.NewPCG(*seed, r.randomCount.Add(1))) }

// sleep reports whether the load still runs after duration.
func (r *run) sleep(duration time.Duration) bool {
	select {
	case <-r.load.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// repeat runs step with pauses of meanPause until the load ends. It starts the next step after at most maxWait, so
// that a blocked node keeps receiving new requests.
func (r *run) repeat(meanPause, maxWait time.Duration, step func(*rand.Rand)) {
	random := r.newRandom()
	r.clients.Go(func() {
		for r.sleep(chooseDuration(random, 0, 2*meanPause)) {
			done, stepRandom := make(chan struct{}), rand.New(rand.NewPCG(random.Uint64(), 0))
			r.clients.Go(func() {
				defer close(done)
				step(stepRandom)
			})
			select {
			case <-done:
			case <-time.After(maxWait):
			}
		}
	})
}

func choose[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func chooseDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

func (r *run) chooseNodeIn(random *rand.Rand, region string) *node {
	return choose(random, slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.Region != region }))
}

func (r *run) shuffleLiveRegions(random *rand.Rand) []string {
	live := slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return region == r.destroyedRegion.Load() })
	random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	return live
}

func parseRoundNames(t *testing.T) []string {
	if *roundNames == "all" {
		return strings.Split("single,overlap,lease,handoff,flap,link,split,clock,wipe,rollback,compound,outage,killall,rolling,replace", ",")
	}
	names := strings.Split(*roundNames, ",")
	for _, name := range names {
		if faultRounds[name] == nil {
			t.Fatalf("-faults: unknown round %q", name)
		}
	}
	return names
}

// findBinary returns -binary, or builds one.
func findBinary(t *testing.T) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	binary := filepath.Join(t.TempDir(), "sunkv")
	if output, err := exec.Command("go", "build", "-o", binary, "sunkv/cmd/sunkv").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}

func createOutputDirectory(t *testing.T) string {
	if *outputDirectory == "" {
		return t.TempDir()
	}
	if err := os.Mkdir(*outputDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	return *outputDirectory
}

func startRun(t *testing.T) *run {
	binary, directory := findBinary(t), createOutputDirectory(t)
	arguments := append(strings.Fields(*devFlags), fmt.Sprint("--port=", *firstPort), fmt.Sprint("--nodes-per-region=", *nodesPerRegion))
	c := startCluster(t, binary, directory, arguments...)
	if err := waitUntil(func() error {
		_, err := c.runAdminCommand(c.nodes[0], "settings", "--repair-after", repairDelay.String(), "--region-repair-after", repairDelay.String())
		return err
	}); err != nil {
		t.Fatal(err)
	}
	r := &run{cluster: c, t: t, start: time.Now()}
	r.logf("seed %d, time 0 is %s", *seed, r.start.UTC().Format(time.RFC3339Nano))
	return r
}

// startClients starts the clients whose commands every release supports.
func (r *run) startClients() {
	for index := range *shardCount {
		r.workloads = append(r.workloads, &shardWorkload{run: r, name: fmt.Sprint("shard", index)})
	}
	for _, w := range r.workloads {
		w.startClients()
	}
	r.startIdleShardClients()
	r.startDropClients("dropped")
	r.repeat(time.Second, time.Second, r.raceToCreateShard)
	r.repeat(4*time.Second, never, r.watchAcrossDrop)
	r.repeat(*loadDuration/3, never, r.takeBackup)
}

// applyLoad returns once the clients have stopped and all faults but the loss of a region have ended.
func (r *run) applyLoad(injector *faultInjector, rounds []string) {
	var stopLoad context.CancelFunc
	r.load, stopLoad = context.WithTimeout(context.Background(), *loadDuration)
	defer stopLoad()
	r.startClients()
	r.startCollectionClients()
	destroyAt := never
	if *shouldDestroy {
		destroyAt = *loadDuration * 6 / 10
	}
	injector.runRounds(rounds, destroyAt)
	r.clients.Wait()
}

func (r *run) saveHistory() error {
	file, err := os.Create(filepath.Join(r.directory, "history.jsonl"))
	if err != nil {
		return err
	}
	defer file.Close()
	encoder := json.NewEncoder(file)
	for _, o := range r.history.Operations {
		if err := encoder.Encode(o); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) reportResults() {
	r.logf("%s, %d pins, %d backups", summarizeHistory(&r.history), r.pinCount.Load(), len(r.backups))
	if violations := checkHistory(&r.history); len(violations) > 0 {
		r.t.Errorf("wrong answers: %s", describeViolations(violations))
	}
	for _, crash := range r.findCrashes() {
		r.t.Errorf("crash: %s", crash)
	}
	if violations := checkTiming(&r.history); len(violations) > 0 {
		r.t.Logf("timing: %s", describeViolations(violations))
		if *isTimingStrict {
			r.t.Fail()
		}
	}
	var names []string
	for _, w := range r.workloads {
		names = append(names, w.name)
	}
	r.t.Logf("write gaps:\n%s", strings.Join(describeWriteGaps(&r.history, names, *loadDuration), "\n"))
	if *outputDirectory != "" {
		if err := r.saveHistory(); err != nil {
			r.t.Error(err)
		}
	}
}

// verifyRun reads the final state after the load has ended, and checks the history.
func (f *faultInjector) verifyRun() {
	f.waitForRepair()
	if err := f.readFinalState(f.random); err != nil {
		f.t.Errorf("final reads: %.2000v", err)
	} else if err := errors.Join(f.compareReplicas(), f.restoreBackups(choose(f.random, f.listLiveNodes()), f.random)); err != nil {
		f.t.Errorf("checksums and restore: %.2000v", err)
	}
	f.reportResults()
}

func TestPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("starts six node processes")
	}
	rounds := parseRoundNames(t)
	r := startRun(t)
	injector := &faultInjector{run: r, random: r.newRandom()}
	r.applyLoad(injector, rounds)
	injector.verifyRun()
}
