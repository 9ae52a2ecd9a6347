package backup

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestBackupDuringAReplacementHasTheArchive(t *testing.T) {
	t.Parallel()
	f, directory, files, data := startFixture(t, devcluster.Options{}), t.TempDir(), t.TempDir(), dataset{}
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	f.expectOutput("Saved 1 shard", "backup", files+"/earlier")
	replace := []string{"restore", files + "/earlier", "--shard", "acme", "--replace", "--again", "--yes"}

	// A partition reads the manifest of its base after its listing, and a FIFO holds it there.
	manifestPath := findManifest(t, directory, f.runJob("backup", "file://"+directory).ID, "acme")
	manifest, err := os.ReadFile(manifestPath)
	f.requireSuccess(errors.Join(err, os.Remove(manifestPath), syscall.Mkfifo(manifestPath, 0o600)))
	f.writeKeys(data, "acme", 1, 1, 10)
	job := f.runJob("backup", "file://"+directory, "--no-wait")
	var fifo *os.File
	testwait.Until(t, "the partition reads its base", func() bool {
		fifo, err = os.OpenFile(manifestPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	archiveName := "acme}archive-" + decodeOutput[adminapi.Shard](f, "shard", "show", "acme").ID
	f.expectOutput(archiveName, replace...)
	_, err = fifo.Write(manifest)
	f.requireSuccess(errors.Join(err, fifo.Close()))
	f.waitForCompletion(job.ID)
	f.expectOutput("is complete", "restore", "file://"+directory, "--shard", archiveName, "--as", "archived")
	f.expectData(dataset{"archived": {"{archived}key:0": data["acme"]["{acme}key:0"]}})

	var once sync.Once
	proxy := startProxy(t, &url.URL{Scheme: "http", Host: f.Nodes()[0].AdminAddress}, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/backup" {
			once.Do(func() {
				if output, err := f.runCommand(replace...); err != nil {
					t.Errorf("the second replacement = %q, %v", output, err)
				}
			})
		}
		return false
	})
	_, err = processcluster.RunCommand(t, "backup", filepath.Join(files, "later"), "--admin", proxy.Host)
	f.requireSuccess(err)
	f.expectOutput("4 shards", "restore", filepath.Join(files, "later"), "--check")
}

func TestRestoreLoadsNothingUntilAllNamesAreReserved(t *testing.T) {
	t.Parallel()
	keyPath, directory, data := createKeyFile(t), t.TempDir(), dataset{}
	source, location := startFixture(t, devcluster.Options{}, "SUNKV_BACKUP_KEY_FILE="+keyPath), "file://"+directory
	for index := range 16 {
		source.writeKeys(data, fmt.Sprint("team", index), 1, 1, 10)
	}
	manifestPath := findManifest(t, directory, source.runJob("backup", location).ID, "team0")
	source.Stop()

	// The other nodes read the partitions of the one without the key.
	target := startWithKeylessNode(t, keyPath, processcluster.ThreeRegions[1])
	target.requireSuccess(os.Rename(manifestPath, manifestPath+".moved"))
	target.expectFailure("clients must not be admitted", "restore", location, "--no-wait")
	target.expectReserved("team1")
	target.expectFailure("is incomplete", "restore", location, "--partial")
	target.expectData(dataset{"team1": data["team1"]})
	target.requireSuccess(os.Rename(manifestPath+".moved", manifestPath))
	job := target.runJob("restore", location, "--no-wait")
	for name, values := range data {
		key := "{" + name + "}key:0"
		if reply, err := target.client.Get(t.Context(), key).Result(); reply != values[key] && (err == nil || errors.Is(err, redis.Nil)) {
			t.Errorf("%s = %q, %v after the command, expected its value or a refusal", key, reply, err)
		}
	}
	target.waitForCompletion(job.ID)
	target.expectData(data)
}

func TestResumedRestoreLeavesADroppedShardAlone(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	smallName := findNameInPartition("small", "large")
	f.writeKeys(data, "large", 2500, 1, 1000)
	f.writeKeys(data, smallName, 1, 1, 10)
	f.runJob("backup", location)
	f.dropShards("large", smallName)
	job := f.runJob("restore", location, "--no-wait", "--max-rate", "0.3")
	f.waitForJob(job.ID, "has restored a shard", func(job adminapi.BackupJob) bool { return job.SucceededCount > 0 })
	f.dropShards(smallName)
	data[smallName]["{"+smallName+"}key:0"] = ""
	f.KillAll()
	f.requireSuccess(f.RestartAll(t.Context()))
	f.waitForCompletion(job.ID)
	f.expectData(data)
}

func TestBackupWaitsForANameThatARestoreHasReserved(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t, devcluster.Options{}), "file://"+t.TempDir()
	f.writeKeys(dataset{}, "acme", 2500, 1, 1000)
	f.runJob("backup", location)
	f.runJob("restore", location, "--shard", "acme", "--as", "copy", "--no-wait", "--max-rate", "0.4")
	testwait.Until(t, "the name is reserved", func() bool { return !errors.Is(f.client.Get(t.Context(), "{copy}key:0").Err(), redis.Nil) })
	f.expectOutput("is complete: 2 of 2", "backup", location)
}

func TestUsersAreRestoredBeforeTheShards(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t, devcluster.Options{}), "file://"+t.TempDir()
	f.writeKeys(dataset{}, "acme", 12_000, 1, 1000)
	f.runRedis("ACL", "SETUSER", "indexer", "on", ">password")
	f.runJob("backup", location)
	target := startFixture(t, devcluster.Options{})
	target.runRedis("ACL", "SETUSER", "temporary")
	target.runRedis("ACL", "DELUSER", "temporary")
	target.runJob("restore", location, "--no-wait", "--max-rate", "0.1")
	testwait.Until(t, "the user exists", func() bool { return strings.Contains(fmt.Sprint(target.runRedis("ACL", "USERS")), "indexer") })
	target.expectReserved("acme")
}

func TestSlowVerificationDoesNotDelayARestore(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	// These shards fill all slots of one node for minutes.
	for index := range 20 {
		f.writeKeys(data, fmt.Sprint("team", index), 1, 1, 1_000_000)
	}
	f.runJob("backup", location)
	verified := f.runJob("backup", location)
	// Without a destination, these shards fail at once. The next backup thus reads no layer until its retention verifies the last one.
	for name := range data {
		f.expectOutput("", "shard", "restrict", name, "--regions", strings.Join(processcluster.ThreeRegions, ","))
	}
	check := f.runJob("restore", location, "--check", "--no-wait", "--max-rate", "0.1")
	backup := f.runJob("backup", location, "--keep", "1", "--no-wait", "--max-rate", "0.1")
	f.waitForJob(check.ID, "has begun", func(job adminapi.BackupJob) bool { return job.ShardCount == 20 })
	testwait.Until(t, "the backup is committed", func() bool { return len(decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location)) == 3 })
	f.runJob("restore", location, "--backup", verified.ID, "--shard", "team0", "--as", "copy")
	for _, id := range []string{check.ID, backup.ID} {
		if job := f.waitForJob(id, "is listed", func(adminapi.BackupJob) bool { return true }); job.State != adminapi.BackupJobRunning {
			t.Errorf("the job is %+v after the restore, expected it to keep its rate", job)
		}
	}
}

// holdUpload starts a restore of a file through a proxy, which holds its upload after the reservation. finish returns its error.
func (f *fixture) holdUpload(arguments ...string) (finish func() error) {
	var isHeld atomic.Bool
	resumption, results := make(chan struct{}), make(chan error, 1)
	proxy := startProxy(f.t, &url.URL{Scheme: "http", Host: f.Nodes()[0].AdminAddress}, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/restore" || request.URL.Path == "/v1/restore/batch" {
			isHeld.Store(true)
			select {
			case <-resumption:
			case <-f.t.Context().Done():
			}
		}
		return false
	})
	go func() {
		_, err := processcluster.RunCommand(f.t, append(arguments, "--admin", proxy.Host)...)
		results <- err
	}()
	testwait.Until(f.t, "the command uploads", isHeld.Load)
	return func() error {
		close(resumption)
		return <-results
	}
}

func TestRestoreOfAFileLeavesADroppedShardAlone(t *testing.T) {
	t.Parallel()
	f, file, data := startFixture(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup"), dataset{}
	f.writeKeys(data, "kept", 1, 1, 10)
	f.writeKeys(dataset{}, "dropped", 1, 1, 10)
	data["dropped"] = map[string]string{"{dropped}key:0": ""}
	f.expectOutput("Saved 2 shards", "backup", file)
	f.dropShards("kept", "dropped")
	// The first command uploads a batch, and the second a single shard.
	for _, arguments := range [][]string{{"restore", file}, {"restore", file, "--shard", "dropped"}} {
		finish := f.holdUpload(arguments...)
		f.dropShards("dropped")
		if err := finish(); !strings.Contains(fmt.Sprint(err), "no longer reserved") {
			t.Errorf("sunkv %q = %v, expected the refusal of the dropped name", arguments, err)
		}
		f.expectData(data)
	}
}

func TestBackupWaitsForANameThatTheRestoreOfAFileHasReserved(t *testing.T) {
	t.Parallel()
	f, file := startFixture(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	f.writeKeys(dataset{}, findNameInPartition("acme", "copy"), 1, 1, 10)
	f.expectOutput("Saved 1 shard", "backup", file)
	finish := f.holdUpload("restore", file, "--shard", findNameInPartition("acme", "copy"), "--as", "copy")
	job := f.runJob("backup", "file://"+t.TempDir(), "--no-wait")
	// The first attempts for both shards of the partition begin together.
	f.waitForJob(job.ID, "has saved a shard", func(job adminapi.BackupJob) bool { return job.SucceededCount > 0 })
	f.requireSuccess(finish())
	f.waitForCompletion(job.ID)
}

func TestBackupToAFileWaitsForANameThatARestoreHasReserved(t *testing.T) {
	t.Parallel()
	f, directory, data := startFixture(t, devcluster.Options{}), t.TempDir(), dataset{}
	f.writeKeys(data, "acme", 1, 1, 10)
	f.expectOutput("Saved 1 shard", "backup", directory+"/first")
	finish := f.holdUpload("restore", directory+"/first", "--shard", "acme", "--as", "copy")
	f.expectFailure(`lacks 1 shard; the first is "copy"`, "backup", directory+"/incomplete", "--retry-timeout", "1ms")

	var requestCount atomic.Int32
	proxy := startProxy(t, &url.URL{Scheme: "http", Host: f.Nodes()[0].AdminAddress}, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Get("name") == "copy" {
			requestCount.Add(1)
		}
		return false
	})
	results := make(chan error, 1)
	go func() {
		_, err := processcluster.RunCommand(t, "backup", directory+"/second", "--admin", proxy.Host)
		results <- err
	}()
	testwait.Until(t, "the reserved name has been refused", func() bool { return requestCount.Load() > 1 || len(results) > 0 })
	f.requireSuccess(errors.Join(finish(), <-results))
	f.dropShards("acme", "copy")
	f.expectOutput("", "restore", directory+"/second")
	f.expectData(dataset{"copy": {"{copy}key:0": data["acme"]["{acme}key:0"]}})
}
