package faults

import (
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// The faulty node is the first node.
const faultyName, faultyRegion = "tokyo-1", "tokyo"

var canMount = flag.Bool("mount", false, "run the tests that mount a loop device, which needs root and mkfs.ext4")

func startDiskFixture(t *testing.T, directory string) *fixture {
	t.Helper()
	f := startIdleDiskFixture(t, directory)
	f.startActivity()
	f.waitForWrites(*requestRate / 4)
	return f
}

// startIdleDiskFixture has four regions, so that a restarted node never needs the one that is out of service.
func startIdleDiskFixture(t *testing.T, directory string) *fixture {
	t.Helper()
	return startFixture(t, devcluster.Options{Directory: directory, Regions: append([]string{faultyRegion, "oregon"}, processcluster.ThreeRegions[1:]...)}, chooseShardCount(16))
}

// expectExit waits until the faulty node has exited, and requires a message with each of phrases and no stack trace.
func (f *fixture) expectExit(phrases ...string) {
	f.Helper()
	var exit error
	f.require(f.retryUntilSuccess(func() error {
		if exit = f.cluster.TakeErr(); exit == nil {
			return errors.New("the node with the failed disk is still in service")
		}
		return nil
	}))
	f.logEvent("%v", exit)
	for _, phrase := range append(phrases, "node "+faultyName+" ended with exit status 1") {
		if !strings.Contains(exit.Error(), phrase) {
			f.Errorf("the exit message lacks %q", phrase)
		}
	}
}

// replaceDisk checks that the other nodes serve, rebuilds the faulty node on an empty directory, and checks the history.
func (f *fixture) replaceDisk() {
	f.Helper()
	restart := f.injectFault("wipe", faultyName, 0)
	f.discardFaultyNodeExits()
	expectTimedBound(f.T, "time until writes resume", f.measureOutage(f.sampleShards(200), f.listRegionsExcept(faultyRegion)), bounds.MaxOutage)
	restart()
	f.finishDiskTest()
}

// discardFaultyNodeExits ignores further exits of the faulty node, which its supervisor restarts on the same disk.
func (f *fixture) discardFaultyNodeExits() {
	if err := f.cluster.TakeErr(); err != nil {
		for line := range strings.Lines(err.Error()) {
			if !strings.Contains(line, "node "+faultyName+" ended with exit status 1") {
				f.Errorf("unexpected exit: %s", line)
			}
		}
	}
}

func (f *fixture) finishDiskTest() {
	f.Helper()
	f.require(f.cluster.WaitUntilReady(f.Context()))
	f.waitForWrites(*requestRate / 4)
	f.stopActivity()
	f.waitForFullReplication(f.nodes)
	f.checkHistory()
}

func TestCorruptFile(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"table": "*.sst", "log": "*.wal", "manifest": "MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startDiskFixture(t, "")
			f.injectFault("kill", faultyName, 0)() // A restart writes the log to a table.
			f.require(f.cluster.WaitUntilReady(t.Context()))
			f.waitForWrites(*requestRate)
			restart := f.injectFault("kill", faultyName, 0)
			f.corruptFiles(filepath.Join(f.directory, faultyName, pattern))
			restart()
			f.expectExit("corrupt", "empty directory")
			f.replaceDisk()
		})
	}
}

// corruptFiles flips one bit in each KiB of the first half of each file.
func (f *fixture) corruptFiles(pattern string) {
	f.Helper()
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		f.Fatalf("no file matches %s", pattern)
	}
	random := f.newRandom()
	for _, path := range paths {
		content, err := os.ReadFile(path)
		f.require(err)
		for start := 0; start < len(content)/2; start += 1024 {
			content[start+random.IntN(min(1024, len(content)/2-start))] ^= 1 << random.IntN(8)
		}
		f.require(os.WriteFile(path, content, 0o600))
	}
}

// TestFailedWrite makes every write to a file fail. The next run of the node has no such limit.
func TestFailedWrite(t *testing.T) {
	t.Parallel()
	f := startDiskFixture(t, "")
	// The limit must leave space for the node's log, which is shorter than the store's.
	log, err := os.Stat(filepath.Join(f.directory, faultyName+".log"))
	f.require(err)
	limit := uint64(log.Size()) + 64<<10
	f.require(unix.Prlimit(f.cluster.Nodes()[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	f.expectExit("free space")
	f.finishDiskTest()
}

func runTool(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

// mountFaultyDisk returns a cluster's directory in which the faulty node has a file system of its own, at mountPoint.
func mountFaultyDisk(t *testing.T, size string) (directory, mountPoint string) {
	t.Helper()
	if !*canMount {
		t.Skip("needs -mount")
	}
	directory = t.TempDir()
	image, mountPoint := filepath.Join(directory, "disk.img"), filepath.Join(directory, faultyName)
	runTool(t, "mkfs.ext4", "-q", "-m", "0", image, size)
	runTool(t, "mount", "--mkdir", "-o", "loop", image, mountPoint)
	t.Cleanup(func() { runTool(t, "umount", mountPoint) })
	return directory, mountPoint
}

func startMountedFixture(t *testing.T, size string) (*fixture, string) {
	t.Helper()
	directory, mountPoint := mountFaultyDisk(t, size)
	return startDiskFixture(t, directory), mountPoint
}

// fillDisk returns the path of a new file that takes all free space of mountPoint.
func (f *fixture) fillDisk(mountPoint string) string {
	filler, err := os.Create(filepath.Join(mountPoint, "filler"))
	f.require(err)
	for block := make([]byte, 1024); err == nil; {
		_, err = filler.Write(block)
	}
	filler.Close()
	if !errors.Is(err, syscall.ENOSPC) {
		f.Fatal(err)
	}
	f.logEvent("the disk is full")
	return filler.Name()
}

// formatAbsentKeys returns 60 kB of keys, whose deletion grows the log of a shard that refuses all other writes.
func formatAbsentKeys(shardName string) []string {
	return slices.Repeat([]string{"{" + shardName + "}" + strings.Repeat("absent", 100)}, 100)
}

// createPinnedShard returns the name of a shard that the faulty node keeps leading. The shards of the workload can all be
// elsewhere, and a follower with a full disk takes no entries, so that node would never fail.
func (f *fixture) createPinnedShard() string {
	const name = "pinned"
	client, admin := processcluster.NewRedisClient(f.T, f.nodes[0]), adminapi.NewClient(f.nodes[0].AdminAddress)
	f.require(f.retryUntilSuccess(func() error { return client.Set(f.Context(), "{"+name+"}key", "value", 0).Err() }))
	f.require(f.retryUntilSuccess(func() error {
		return admin.Post(f.Context(), "/v1/shard/pin", adminapi.Pin{Name: name, Leader: faultyRegion}, nil)
	}))
	return name
}

// exhaustPreallocatedLog sends deletions to the faulty node until one fails. Its shards refuse all other writes, so the
// preallocated part of its log would otherwise last for minutes.
func (f *fixture) exhaustPreallocatedLog(shardNames []string) {
	client := processcluster.NewRedisClient(f.T, f.nodes[0])
	for index, deadline := 0, time.Now().Add(progressTimeout); time.Now().Before(deadline); index++ {
		if client.Del(f.Context(), formatAbsentKeys(shardNames[index%len(shardNames)])...).Err() != nil {
			return
		}
	}
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	t.Run("leader", testFullDiskOfLeader)
	t.Run("only followers", testFullDiskOfFollowers)
}

func testFullDiskOfLeader(t *testing.T) {
	t.Parallel()
	f, mountPoint := startMountedFixture(t, "256M")
	shardNames := append([]string{f.createPinnedShard()}, f.shardNames...)
	fillerPath := f.fillDisk(mountPoint)
	f.exhaustPreallocatedLog(shardNames)
	f.expectExit("free space")
	expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(200), f.listRegionsExcept(faultyRegion)), bounds.MaxOutage)
	restart := f.injectFault("kill", faultyName, 0)
	f.discardFaultyNodeExits()
	f.require(os.Remove(fillerPath))
	restart()
	f.finishDiskTest()
}

// pinLeadersElsewhere returns the shards that have a voter on the faulty node, once that node leads none.
func (f *fixture) pinLeadersElsewhere() (followedNames []string) {
	const leaderRegion = "oregon"
	f.require(f.runOnShards(64, func(shard int) error { return f.pinShard(f.nodes[1], shard, leaderRegion) }))
	shards := make([]adminapi.Shard, len(f.shardNames))
	f.require(f.runOnShards(64, func(index int) error {
		shard := &shards[index]
		err := f.callAdmin(f.nodes[1], "/v1/shard?name="+url.QueryEscape(f.shardNames[index]), shard)
		if err == nil && (shard.LeaderRegion != leaderRegion || len(shard.VoterNodes) != 3) {
			return fmt.Errorf("expected three voters and the leader in %s: %+v", leaderRegion, shard)
		}
		return err
	}))
	for _, shard := range shards {
		if slices.Contains(shard.VoterNodes, faultyName) {
			followedNames = append(followedNames, shard.Name)
		}
	}
	if len(followedNames) == 0 {
		f.Fatalf("no shard has a voter on %s", faultyName)
	}
	return followedNames
}

func testFullDiskOfFollowers(t *testing.T) {
	t.Parallel()
	const deletionCount = 400 // The deletions exceed two segments of the log.
	directory, mountPoint := mountFaultyDisk(t, "256M")
	f := startIdleDiskFixture(t, directory)
	f.createShards()
	followedNames := f.pinLeadersElsewhere()
	client, key := processcluster.NewRedisClient(t, f.nodes[0]), "{"+followedNames[0]+"}deleted"
	f.require(f.retryUntilSuccess(func() error { return client.Set(t.Context(), key, "value", 0).Err() }))
	fillerPath := f.fillDisk(mountPoint)
	// Until its next measurement the node takes entries, and exits if its log cannot grow.
	f.require(f.retryUntilSuccess(func() error {
		var stats adminapi.Stats
		if err := f.callAdmin(f.nodes[0], "/v1/stats", &stats); err != nil || stats.Resources.DiskAvailableBytes > 64<<10 {
			return fmt.Errorf("%s reports %d available bytes and %w", faultyName, stats.Resources.DiskAvailableBytes, err)
		}
		return nil
	}))
	f.startLoad()
	if err := client.Set(t.Context(), key, "value", 0).Err(); err == nil || !strings.Contains(err.Error(), "disk of node "+faultyName) {
		t.Errorf("SET returned %v, expected a refusal that names %s", err, faultyName)
	}
	leaderClient := processcluster.NewRedisClient(t, f.nodes[1])
	f.require(f.runForIndexes(deletionCount, 16, func(index int) error {
		return leaderClient.Del(t.Context(), formatAbsentKeys(followedNames[index%len(followedNames)])...).Err()
	}))
	f.waitForWrites(*requestRate / 4) // The shards without a voter on the faulty node accept them.
	f.require(f.cluster.TakeErr())
	f.require(client.Del(t.Context(), key).Err())
	if count, err := client.Exists(t.Context(), key).Result(); count != 0 || err != nil {
		t.Errorf("EXISTS of a deleted key on %s returned %d and %v, expected 0", faultyName, count, err)
	}
	f.logEvent("%d shards with a follower on the full disk have taken %d deletions", len(followedNames), deletionCount)
	f.require(os.Remove(fillerPath))
	f.waitForFullReplication(f.nodes)
	// A handoff shows that a follower has caught up without a restart.
	f.require(f.retryUntilSuccess(func() error {
		return f.pinShard(f.nodes[1], slices.Index(f.shardNames, followedNames[0]), faultyRegion)
	}))
	f.require(f.retryUntilSuccess(func() error {
		stats, err := f.sumStats(f.nodes[:1])
		if err == nil && stats.LeaderCount == 0 {
			return fmt.Errorf("%s leads no shard", faultyName)
		}
		return err
	}))
	f.finishDiskTest()
	f.require(f.cluster.TakeErr())
}

func TestStalledDisk(t *testing.T) {
	t.Parallel()
	f, mountPoint := startMountedFixture(t, "256M")
	runTool(t, "fsfreeze", "--freeze", mountPoint)
	defer exec.Command("fsfreeze", "--unfreeze", mountPoint).Run() //nolint:errcheck // It fails if the test has done so.
	f.logEvent("the disk is frozen")
	expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(200), f.listRegionsExcept(faultyRegion)), bounds.MaxOutage)
	// A process cannot end while the kernel blocks one of its writes, so only its log and its ports show the exit.
	f.require(f.retryUntilSuccess(func() error {
		log, _ := os.ReadFile(filepath.Join(f.directory, faultyName+".log"))
		if err := f.callAdmin(f.nodes[0], "/healthz", nil); !errors.Is(err, syscall.ECONNREFUSED) || !strings.Contains(string(log), "check the disk") {
			return fmt.Errorf("the node is in service or has not named the cause: /healthz returned %w", err)
		}
		return nil
	}))
	f.logEvent("the node is out of service")
	runTool(t, "fsfreeze", "--unfreeze", mountPoint)
	f.expectExit("check the disk")
	f.finishDiskTest()
}

func TestGrowingShardStopsBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	f, _ := startMountedFixture(t, "1G")
	f.stopActivity()
	client := processcluster.NewRedisClient(t, f.nodes[0])
	value, keyCount := f.createIncompressibleValue(256<<10), 0
	grow := func() error {
		err := client.Set(t.Context(), fmt.Sprint("{growing}", keyCount), value, 0).Err()
		if err == nil {
			keyCount++
		}
		return err
	}
	for err := grow(); err == nil || !strings.Contains(err.Error(), "disk of node "+faultyName); err = grow() {
		f.require(f.cluster.TakeErr())
	}
	f.logEvent("growth is refused after %d MiB", keyCount*len(value)>>20)
	f.injectFault("kill", faultyName, 0)()
	f.require(f.cluster.WaitUntilReady(t.Context()))
	for index := range keyCount {
		key := fmt.Sprint("{growing}", index)
		f.require(f.retryUntilSuccess(func() error {
			if stored, err := client.Get(t.Context(), key).Result(); stored != value {
				return fmt.Errorf("GET %s returned %d bytes and %w", key, len(stored), err)
			}
			return nil
		}))
		f.require(f.retryUntilSuccess(func() error { return client.Del(t.Context(), key).Err() }))
	}
	f.require(f.retryUntilSuccess(grow))
	f.logEvent("growth is accepted again")
}
