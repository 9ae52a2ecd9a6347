package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/s3server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// counterWriter sets two keys of a shard to one increasing number, which shows a backup's age and its consistency.
type counterWriter struct {
	name         string
	acknowledged atomic.Int64
}

func (w *counterWriter) formatKeys() (first, last string) {
	return "{" + w.name + "}a", "{" + w.name + "}z"
}

func (f *fixture) startCounterWriters(names []string) (writers []*counterWriter, stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for _, name := range names {
		writer := &counterWriter{name: name}
		writers = append(writers, writer)
		group.Go(func() {
			first, last := writer.formatKeys()
			for number := int64(1); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				// A write of unknown outcome is repeated, so the stored number never decreases.
				if f.client.MSet(ctx, first, number, last, number).Err() == nil {
					writer.acknowledged.Store(number)
					number++
				}
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(stop)
	return writers, stop
}

func (f *fixture) restartNode(node devcluster.Node) {
	f.t.Helper()
	restart, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: node.Name})
	if err != nil {
		f.t.Fatal(err)
	}
	restart()
	if err := f.WaitUntilReady(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

// interruptJob restarts the coordinator once job has transferred a shard, and then all nodes at once.
func (f *fixture) interruptJob(job adminapi.BackupJob) {
	f.t.Helper()
	if job = f.waitForJob(job.ID, "has progress", func(job adminapi.BackupJob) bool { return job.SucceededCount > 0 }); job.State != adminapi.BackupJobRunning {
		f.t.Fatalf("the job is %+v before its first fault, expected it to run", job)
	}
	coordinator, _ := f.findCoordinator()
	f.restartNode(coordinator)
	f.KillAll()
	if err := f.RestartAll(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

func TestEncryptedJobsSurviveRestartsHandoffsAndStoreErrors(t *testing.T) {
	t.Parallel()
	proxy := s3server.StartFaultyProxy(t, s3server.Start(t), 1<<20)
	location, keyPath := "s3://backups/chat?endpoint="+proxy.URL, filepath.Join(t.TempDir(), "backup.key")
	if _, err := processcluster.RunCommand(t, "backup", "keygen", keyPath); err != nil {
		t.Fatal(err)
	}
	source, data := startFixture(t, devcluster.Options{}, "SUNKV_BACKUP_KEY_FILE="+keyPath), dataset{}
	names := []string{"large"}
	source.writeKeys(data, "large", 10_000, 1, 1000)
	for index := range 20 {
		names = append(names, fmt.Sprint("team", index))
		source.writeKeys(data, names[len(names)-1], 20, 1, 100)
	}
	writers, stopWriters := source.startCounterWriters(names[:4])
	proxy.FailurePeriod.Store(10)

	full := source.runJob("backup", location, "--no-wait", "--max-rate", "1.5")
	source.expectFailure("is running", "backup", location)
	source.expectOutput("", "shard", "pin", "large", "--leader", "frankfurt")
	source.interruptJob(full)
	source.waitForCompletion(full.ID)

	// Other replicas than those of the full layers write these changes.
	for _, name := range names[:3] {
		source.writeKeys(data, name, 20, 3, 50)
		source.deleteKey(data, name, 1)
		source.expectOutput("", "shard", "pin", name, "--leader", "virginia")
	}
	minimums := make([]int64, len(writers))
	for index, writer := range writers {
		previous := writer.acknowledged.Load()
		testwait.Until(t, "another write is acknowledged", func() bool { return writer.acknowledged.Load() > previous })
		minimums[index] = writer.acknowledged.Load()
	}
	if job := source.runJob("backup", location); !job.IsEncrypted || job.SucceededCount != uint64(len(names)) || job.TransferredBytes > job.SizeBytes/100 {
		t.Fatalf("the second backup is %+v, expected encrypted changes of %d shards", job, len(names))
	}
	stopWriters()
	source.Stop()

	target := startFixture(t, devcluster.Options{}, "SUNKV_BACKUP_KEY_FILE="+keyPath)
	restore := target.runJob("restore", location, "--no-wait", "--max-rate", "2.5")
	target.interruptJob(restore)
	target.waitForCompletion(restore.ID)
	target.expectData(data)
	for index, writer := range writers {
		first, last := writer.formatKeys()
		values := target.runRedis("MGET", first, last).([]any)
		if number, _ := strconv.ParseInt(fmt.Sprint(values[0]), 10, 64); number < minimums[index] || values[0] != values[1] {
			t.Errorf("shard %q has the counters %v, expected two equal ones of at least %d", writer.name, values, minimums[index])
		}
	}
	if proxy.FailureCount.Load() == 0 || proxy.TruncationCount.Load() == 0 {
		t.Errorf("the proxy has refused %d requests and truncated %d responses, expected some of each", proxy.FailureCount.Load(), proxy.TruncationCount.Load())
	}
	target.expectFailure("of another cluster", "backup", location)
}

func TestBackupKeepsTheHintsOfANodeThatIsDown(t *testing.T) {
	t.Parallel()
	f, location, start := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), time.Now().Add(24*time.Hour).UTC()
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	f.expectOutput("", "hint", "add", "acme", "--region", "virginia", "--start", start.Format(time.RFC3339), "--end", start.Add(time.Hour).Format(time.RFC3339))
	f.runJob("backup", location)
	restart, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: "virginia"})
	if err != nil {
		t.Fatal(err)
	}
	f.runRedis("SET", "{acme}other", "value")
	f.expectOutput(`["virginia-1"] did not answer`, "backup", location, "--keep", "1")
	restart()
	testwait.Until(t, "the hint is removed", func() bool { _, err := f.runCommand("hint", "remove", "acme"); return err == nil })
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", location)
	f.expectOutput("virginia", "hint", "list", "acme")
}

func TestBackupKeepsTheHintsOfALostNode(t *testing.T) {
	t.Parallel()
	f, location, start := startFixture(t, devcluster.Options{NodesPerRegion: 2}), "file://"+t.TempDir(), time.Now().Add(24*time.Hour).UTC()
	const hintCount = 8
	for index := range hintCount {
		f.expectOutput("", "hint", "add", fmt.Sprint("team", index), "--region", "virginia", "--start", start.Format(time.RFC3339), "--end", start.Add(time.Hour).Format(time.RFC3339))
	}
	f.runJob("backup", location)
	f.expectOutput("", "settings", "--repair-after", "5s")
	_, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: "virginia-2"})
	f.requireSuccess(err)
	testwait.Until(t, "the node is lost", func() bool {
		output, _ := f.runCommand("status", "--json")
		return strings.Contains(output, `"lost"`)
	})
	f.expectOutput(`["virginia-2"] did not answer`, "backup", location)
	f.expectOutput("is complete", "restore", location)
	if output, _ := f.runCommand("hint", "list"); strings.Count(output, "team") != hintCount {
		t.Errorf("the restored hints are %q, expected %d", output, hintCount)
	}
}

func TestResumedBackupKeepsTheShardsOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	f, data, directory := startFixture(t, devcluster.Options{}), dataset{}, t.TempDir()
	smallName := findNameInPartition("small", "large")
	f.writeKeys(data, "large", 4600, 1, 1000)
	f.writeKeys(data, smallName, 10, 1, 100)
	job := f.runJob("backup", "file://"+directory, "--no-wait", "--max-rate", "0.2")
	testwait.Until(t, "the partition has a checkpoint", func() bool { return len(listFiles(t, directory, "*.checkpoint")) > 0 })
	time.Sleep(5 * time.Second) // The ledger names it after at most 2 s.
	f.KillAll()
	if err := f.RestartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	if job, layers := f.waitForCompletion(job.ID), listFiles(t, directory, "*.layer"); job.SucceededCount != 2 || len(layers) != 2 {
		t.Errorf("the backup is %+v with the layers %q, expected one for each of 2 shards", job, layers)
	}
	f.expectOutput("is complete: 2 of 2", "restore", "file://"+directory, "--check")
}

func TestUnavailableShardIsNamedAndKeepsItsBase(t *testing.T) {
	t.Parallel()
	directory, data := t.TempDir(), dataset{}
	f, arguments := startFixture(t, fiveRegions), []string{"backup", "file://" + directory, "--region-destination", "c=file://" + directory, "--keep", "1"}
	f.expectOutput("c, d, e", "shard", "create", "remote", "--regions", "c,d,e")
	f.writeKeys(data, "remote", 10, 1, 100)
	f.writeKeys(data, "local", 10, 1, 100)
	first := f.runJob(arguments...)
	var restarts []func()
	for _, region := range []string{"d", "e"} {
		restart, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: region})
		if restarts = append(restarts, restart); err != nil {
			t.Fatal(err)
		}
	}
	// The leader's lease can outlast its quorum.
	testwait.Until(t, "the shard is unavailable", func() bool { return f.client.Get(t.Context(), "{remote}key:0").Err() != nil })
	f.expectFailure(`Failed: shard "remote"`, append(arguments, "--retry-timeout", "1s")...)
	f.expectFailure("lacks shards", "restore", "file://"+directory, "--check")
	f.expectOutput(first.ID+"  complete", "backup", "list", "file://"+directory)
	for _, restart := range restarts {
		restart()
	}
	if job := f.runJob(arguments...); job.TransferredBytes != 0 || job.SucceededCount != 2 {
		t.Errorf("the backup after the outage is %+v, expected 2 shards without a new layer", job)
	}
}
