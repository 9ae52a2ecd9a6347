package backup

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/s3server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func createKeyFile(t *testing.T) string {
	keyPath := filepath.Join(t.TempDir(), "backup.key")
	if _, err := processcluster.RunCommand(t, "backup", "keygen", keyPath); err != nil {
		t.Fatal(err)
	}
	return keyPath
}

// startWithKeylessNode gives keyPath to all nodes but the one in keylessRegion.
func startWithKeylessNode(t *testing.T, keyPath, keylessRegion string) *fixture {
	return startFixture(t, devcluster.Options{BuildCommandPrefix: func(node devcluster.Node) []string {
		if node.Region == keylessRegion {
			return []string{"env", "SUNKV_BACKUP_KEY_FILE="}
		}
		return []string{"env", "SUNKV_BACKUP_KEY_FILE=" + keyPath}
	}})
}

func TestBackupThroughANodeWithoutTheKeyWritesNoPlaintext(t *testing.T) {
	t.Parallel()
	f, directory := startWithKeylessNode(t, createKeyFile(t), processcluster.ThreeRegions[0]), t.TempDir()
	const secret = "Qv7zRkW2pLx9"
	for index := range 8 {
		f.runRedis("SET", fmt.Sprintf("{team%d}key", index), secret)
	}
	f.expectFailure("lacks that key", "backup", "file://"+directory)
	if containsText(t, directory, secret) {
		t.Error("an object has a value in plain text")
	}
}

func TestFirstBackupClaimsItsDestination(t *testing.T) {
	t.Parallel()
	first, second, directory := startFixture(t, devcluster.Options{}), startFixture(t, devcluster.Options{}), t.TempDir()
	first.writeKeys(dataset{}, "slow", 8000, 1, 1000)
	first.runJob("backup", "file://"+directory, "--no-wait", "--max-rate", "0.1")
	testwait.Until(t, "the upload has begun", func() bool { return len(listFiles(t, directory, "*.layer.partial-*")) > 0 })
	second.expectFailure("another cluster has begun a backup", "backup", "file://"+directory, "--keep", "1")
	first.expectOutput("Canceled", "backup", "cancel")
	first.runJob("backup", "file://"+directory)

	// An earlier release may have let both clusters write there.
	otherDirectory := t.TempDir()
	foreign := second.runJob("backup", "file://"+otherDirectory)
	first.runJob("backup", "file://"+directory)
	first.requireSuccess(os.Rename(filepath.Join(otherDirectory, "backups", foreign.ID), filepath.Join(directory, "backups", foreign.ID)))
	first.expectOutput("of another cluster", "backup", "file://"+directory, "--keep", "1")
	first.expectOutput(foreign.ID, "backup", "list", "file://"+directory)
}

func TestCopiedAndRenamedDestinationsKeepTheirRegionalLayers(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t, devcluster.Options{}), t.TempDir()
	f.expectOutput("", "shard", "create", "acme", "--regions", strings.Join(processcluster.ThreeRegions, ","))
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	regional := fmt.Sprintf("--region-destination=%s=file://%s/regional", processcluster.ThreeRegions[0], root)
	first := f.runJob("backup", "file://"+root+"/original", regional)
	f.requireSuccess(os.CopyFS(root+"/copy", os.DirFS(root+"/original")))
	f.runJob("backup", "file://"+root+"/copy", regional, "--keep", "1", "--full")
	f.expectOutput("is complete: 1 of 1", "restore", "file://"+root+"/original", regional, "--check")
	if manifests := listFiles(t, root+"/copy", first.ID+"*.manifest"); len(manifests) > 0 {
		t.Errorf("the copy still has the expired objects %q", manifests)
	}
	if job := f.runJob("backup", "file://"+root+"//original/", regional); job.TransferredBytes != 0 {
		t.Errorf("the backup through another spelling of the URL is %+v, expected no new layer", job)
	}
	f.requireSuccess(os.Rename(root+"/original", root+"/renamed"))
	f.runJob("backup", "file://"+root+"/original", regional, "--keep", "1")
	f.expectOutput("is complete: 1 of 1", "restore", "file://"+root+"/renamed", regional, "--check")

	// A URL deletes the layers of its own earlier namespace.
	f.runJob("backup", "file://"+root+"/renamed", regional)
	f.requireSuccess(errors.Join(os.RemoveAll(root+"/original"), os.Rename(root+"/renamed", root+"/original")))
	f.expectOutput("was written through another URL", "backup", "file://"+root+"/original", regional, "--keep", "1")
	if layers := listFiles(t, root+"/regional", first.ID+"*.layer"); len(layers) > 0 {
		t.Errorf("the region's destination still has the expired layers %q", layers)
	}
}

// flipBit damages the file at filePath, and keeps its size and its modification time.
func (f *fixture) flipBit(filePath string) {
	info, statErr := os.Stat(filePath)
	content, err := os.ReadFile(filePath)
	f.requireSuccess(errors.Join(statErr, err))
	content[len(content)/2] ^= 1
	f.requireSuccess(errors.Join(os.WriteFile(filePath, content, 0o600), os.Chtimes(filePath, info.ModTime(), info.ModTime())))
}

func TestCompleteBackupRestoresAfterDamageOfAnEarlierLayer(t *testing.T) {
	t.Parallel()
	f, directory, data := startFixture(t, devcluster.Options{}), t.TempDir(), dataset{}
	location := "file://" + directory
	// The shards are large enough for the change index to list their changes.
	writeLayer := func(name string, step int) (layerPath string) {
		f.writeKeys(data, name, 1000, step, 1000)
		return listFiles(t, directory, f.runJob("backup", location).ID+"*.layer")[0]
	}
	writeLayer("intact", 1)
	writeLayer("incremental", 1)
	for _, layerPath := range []string{writeLayer("unchanged", 1), writeLayer("changed", 1), writeLayer("incremental", 500)} {
		f.flipBit(layerPath)
	}
	f.writeKeys(data, "changed", 1, 1, 1000)
	if job := f.runJob("backup", location); len(job.Warnings) != 3 || strings.Contains(strings.Join(job.Warnings, " "), `"intact"`) {
		t.Errorf("the backup has the warnings %q, expected one for each damaged shard", job.Warnings)
	}
	f.dropShards("intact", "incremental", "unchanged", "changed")
	f.expectOutput("is complete: 4 of 4", "restore", location)
	f.expectData(data)
}

func TestCompleteBackupRestoresIfTheStoreCannotReadAnEarlierLayer(t *testing.T) {
	t.Parallel()
	var unreadableID atomic.Pointer[string]
	location := formatLocation(startProxy(t, s3server.Start(t), func(writer http.ResponseWriter, request *http.Request) bool {
		if id := unreadableID.Load(); id == nil || !strings.Contains(request.URL.Path, *id) || path.Ext(request.URL.Path) != ".layer" {
			return false
		}
		writer.WriteHeader(http.StatusBadRequest) // The library does not repeat this status.
		return true
	}))
	f, data := startFixture(t, devcluster.Options{}), dataset{}
	f.writeKeys(data, "acme", 10, 1, 100)
	first := f.runJob("backup", location)
	unreadableID.Store(&first.ID)
	f.expectOutput(`shard "acme" is saved in full`, "backup", location)
	f.dropShards("acme")
	f.expectOutput("is complete: 1 of 1", "restore", location)
	f.expectData(data)
}

func TestRetentionKeepsTheLastRestorableBackup(t *testing.T) {
	t.Parallel()
	f, directory, data, regions := startFixture(t, devcluster.Options{}), t.TempDir(), dataset{}, processcluster.ThreeRegions
	// The damage occurs at the write of the summary, after the backup has read the layers that it reuses.
	var layerToDamage atomic.Pointer[string]
	location := formatLocation(startProxy(t, s3server.Start(t), func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut && path.Dir(request.URL.Path) == "/backups/chat/backups" {
			if layerPath := layerToDamage.Swap(nil); layerPath != nil {
				f.flipBit(*layerPath)
			}
		}
		return false
	}))
	regional := "--region-destination=" + regions[0] + "=file://" + directory
	f.expectOutput("", "shard", "create", "acme", "--regions", strings.Join(regions, ","))
	f.writeKeys(data, "acme", 100, 1, 100)
	intact := f.runJob("backup", location, regional)
	layerToDamage.Store(&listFiles(t, directory, f.runJob("backup", location, regional, "--full").ID+"*.layer")[0])
	f.expectFailure("it does not restore", "backup", location, regional, "--keep", "1")
	for range 10 {
		f.expectOutput("is complete", "restore", location, regional, "--check", "--backup", intact.ID)
	}
	if _, metrics := f.findCoordinator(); metrics["sunkv_backup_failed"] != 1 {
		t.Error("sunkv_backup_failed is 0 after the checks, expected 1 until a backup succeeds")
	}
	f.expectOutput(`shard "acme" is saved in full, because its earlier layers have failed a verification`, "backup", location, regional, "--keep", "1")
	if backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location); len(backups) != 1 {
		t.Errorf("the destination has the backups %+v, expected 1", backups)
	}
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", location, regional)
	f.expectData(data)
}

func TestRetentionSurvivesAnIncompleteListingAndRefusesALateRestore(t *testing.T) {
	t.Parallel()
	var omitsSummaries atomic.Bool
	var incompleteListing atomic.Pointer[string]
	deletions, resumption := make(chan string, 1), make(chan struct{})
	endpoint := startProxy(t, s3server.Start(t), func(writer http.ResponseWriter, request *http.Request) bool {
		switch isSummary := path.Dir(request.URL.Path) == "/backups/chat/backups"; {
		case isSummary && request.Method == http.MethodPut && omitsSummaries.Swap(false):
			incompleteListing.Store(new("<ListBucketResult><Contents><Key>chat/backups/" + path.Base(request.URL.Path) + "</Key></Contents></ListBucketResult>"))
		case isSummary && request.Method == http.MethodDelete:
			deletions <- path.Base(request.URL.Path)
			select {
			case <-resumption:
			case <-t.Context().Done():
			}
		case request.URL.Query().Get("prefix") == "chat/backups/":
			if listing := incompleteListing.Swap(nil); listing != nil {
				fmt.Fprint(writer, *listing)
				return true
			}
		}
		return false
	})
	f, location := startFixture(t, devcluster.Options{}), "s3://backups/chat?endpoint="+endpoint.String()
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	first := f.runJob("backup", location)
	omitsSummaries.Store(true)
	f.runJob("backup", location, "--keep", "2", "--full")
	f.expectOutput("is complete", "restore", location, "--check", "--backup", first.ID)

	last := f.runJob("backup", location, "--keep", "2", "--no-wait")
	testwait.Until(t, "retention deletes a summary", func() bool { return len(deletions) > 0 })
	f.expectFailure("has expired", "restore", location, "--backup", <-deletions, "--shard", "acme", "--as", "copy", "--no-wait")
	// Another cluster still finds the summary, and its lease follows the first listing of the leases.
	startFixture(t, devcluster.Options{}).runJob("restore", location, "--backup", first.ID, "--shard", "acme", "--no-wait")
	close(resumption)
	f.waitForCompletion(last.ID)
	f.expectOutput("is complete", "restore", location, "--check", "--backup", first.ID)
}

func TestRegionDestinationThatNodesDoNotShareFails(t *testing.T) {
	t.Parallel()
	f := startInSeparateDirectories(t)
	f.expectFailure("a destination that all nodes share", "backup", "file://"+t.TempDir(), "--region-destination", processcluster.ThreeRegions[0]+"=file:///proc/self/cwd/regional")
}

func TestRetentionKeepsABackupThatAnotherClusterRestores(t *testing.T) {
	t.Parallel()
	source, target, directory := startFixture(t, devcluster.Options{}), startFixture(t, devcluster.Options{}), t.TempDir()
	location, data := "file://"+directory, dataset{}
	source.writeKeys(data, "acme", 3000, 1, 1000)
	source.runJob("backup", location)
	target.runJob("restore", location, "--no-wait", "--max-rate", "0.1")
	testwait.Until(t, "the restore has a lease", func() bool { return len(listFiles(t, directory, "*.lease")) > 0 })
	restored := decodeOutput[adminapi.BackupStatus](target, "backup", "status").Jobs[0]
	source.runJob("backup", location, "--full", "--keep", "1")
	target.expectOutput("Canceled", "backup", "cancel", restored.ID)
	target.runJob("restore", location, "--backup", restored.BackupID, "--shard", "acme", "--as", "inspected")
	source.runJob("backup", location, "--keep", "1")
	target.runJob("restore", location, "--backup", restored.BackupID)
	target.expectData(data)
	source.runJob("backup", location, "--keep", "1")
	if backups := decodeOutput[[]adminapi.ListedBackup](source, "backup", "list", location); len(backups) != 1 {
		t.Errorf("the destination has the backups %+v after the restore, expected 1", backups)
	}
}

func TestOutageOfARegionDestinationFailsOnlyItsShards(t *testing.T) {
	t.Parallel()
	f, root, data := startFixture(t, devcluster.Options{}), t.TempDir(), dataset{}
	f.expectOutput("", "shard", "create", "restricted", "--regions", strings.Join(processcluster.ThreeRegions, ","))
	f.writeKeys(data, "restricted", 1, 1, 10)
	f.writeKeys(data, "other", 1, 1, 10)
	arguments := []string{"backup", "file://" + root + "/main", "--region-destination", processcluster.ThreeRegions[0] + "=file://" + root + "/regional", "--retry-timeout", "1s", "--keep", "1"}
	f.runJob(arguments...)
	f.requireSuccess(errors.Join(os.Rename(root+"/regional", root+"/moved"), os.WriteFile(root+"/regional", nil, 0o600)))
	f.expectFailure("is incomplete: 1 of 2 shards", arguments...)
	f.requireSuccess(errors.Join(os.Remove(root+"/regional"), os.Rename(root+"/moved", root+"/regional")))
	if job := f.runJob(arguments...); job.TransferredBytes != 0 || job.SucceededCount != 2 {
		t.Errorf("the backup after the outage is %+v, expected 2 shards without a new layer", job)
	}
}

func TestBackupStartsWhileAnEarlierOneVerifies(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	f.writeKeys(data, "acme", 3500, 1, 1000)
	first := f.runJob("backup", location)
	verifying := f.runJob("backup", location, "--keep", "1", "--no-wait", "--max-rate", "0.1")
	f.waitForStatus("the backup is committed", func(status adminapi.BackupStatus) bool { return status.LastCompleteStart.After(first.Start) })
	f.writeKeys(data, "other", 1, 1, 10)
	var output string
	testwait.Until(t, "another backup is complete", func() bool {
		var err error
		output, err = f.runCommand("backup", location, "--keep", "1")
		return err == nil
	})
	if !strings.Contains(output, verifying.ID+" is still doing that") {
		t.Errorf("the later backup has the output %q, expected it to end during the verification", output)
	}
	f.waitForCompletion(verifying.ID)
	backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location)
	if status := decodeOutput[adminapi.BackupStatus](f, "backup", "status"); len(backups) != 2 || backups[1].ID == first.ID || !status.LastCompleteStart.After(verifying.Start) {
		t.Errorf("the backups are %+v with the status %+v, expected the last two, and the start of the last", backups, status)
	}
	f.dropShards("acme", "other")
	f.expectOutput("is complete", "restore", location)
	f.expectData(data)
}

func TestRestoreCompletesIfItsCoordinatorLacksTheKey(t *testing.T) {
	t.Parallel()
	keyPath, keyDirectory, location, data := createKeyFile(t), t.TempDir(), "file://"+t.TempDir(), dataset{}
	options := devcluster.Options{BuildCommandPrefix: func(node devcluster.Node) []string {
		return []string{"env", "SUNKV_BACKUP_KEY_FILE=" + filepath.Join(keyDirectory, node.Name)}
	}}
	f := startFixture(t, options)
	for _, node := range f.Nodes() {
		f.requireSuccess(os.Symlink(keyPath, filepath.Join(keyDirectory, node.Name)))
	}
	f.writeKeys(data, "acme", 1, 1, 10)
	f.runRedis("ACL", "SETUSER", "indexer", "on", ">password")
	f.runJob("backup", location)

	// Users are restored only into another cluster.
	f = startFixture(t, options)
	coordinator, _ := f.findCoordinator()
	coordinatorKeyPath := filepath.Join(keyDirectory, coordinator.Name)
	f.requireSuccess(errors.Join(os.Remove(coordinatorKeyPath), os.Symlink(createKeyFile(t), coordinatorKeyPath)))
	other := slices.DeleteFunc(f.Nodes(), func(node devcluster.Node) bool { return node.Name == coordinator.Name })[0]
	for _, flag := range []string{"--check=true", "--check=false"} {
		if output, err := processcluster.RunCommand(t, "restore", location, "--admin", other.AdminAddress, flag); err != nil || !strings.Contains(output, "is complete") {
			t.Fatalf("sunkv restore %s = %q, %v, expected a complete job", flag, output, err)
		}
	}
	f.expectData(data)
	testwait.Until(t, "the user exists", func() bool { return strings.Contains(fmt.Sprint(f.runRedis("ACL", "USERS")), "indexer") })
}

func TestFullBackupReplacesOneWithAnUnreadableManifest(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, devcluster.Options{}), t.TempDir()
	location := "file://" + directory
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	// Each read of a directory fails with an error that is neither a missing nor a damaged object.
	manifestPath := findManifest(t, directory, f.runJob("backup", location).ID, "acme")
	f.requireSuccess(errors.Join(os.Remove(manifestPath), os.Mkdir(manifestPath, 0o700)))
	f.expectOutput("is complete: 1 of 1", "backup", location, "--full", "--keep", "1", "--retry-timeout", "5s")
	if backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location); len(backups) != 1 {
		t.Errorf("the destination has the backups %+v, expected 1", backups)
	}
}

// Each read of an unresponsive destination takes its whole timeout, so their number bounds the duration of the job.
func TestUnreadableBaseIsReadOncePerAttemptOfItsPartition(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int32
	location := formatLocation(startProxy(t, s3server.Start(t), func(writer http.ResponseWriter, request *http.Request) bool {
		if matches, _ := path.Match("/backups/chat/*/partition-0/*.manifest", request.URL.Path); !matches || request.Method != http.MethodGet || readCount.Load() == 0 {
			return false
		}
		readCount.Add(1)
		writer.WriteHeader(http.StatusBadRequest) // The library does not repeat this status.
		return true
	}))
	f := startFixture(t, devcluster.Options{})
	f.runJob("backup", location)
	readCount.Store(1)
	f.expectFailure("all shards of partition 0", "backup", location, "--retry-timeout", "1ms")
	// A task starts again if its reply is lost. Attempts within each attempt would make 9 reads.
	if count := readCount.Load() - 1; count == 0 || count >= 9 {
		t.Errorf("the job has read the manifest %d times, expected once in each of 3 attempts", count)
	}
}

func TestSummaryThatArrivesAfterItsDeletionIsNotListedAsComplete(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, devcluster.Options{}), t.TempDir()
	location := "file://" + directory
	summaryPath := filepath.Join(directory, "backups", f.runJob("backup", location).ID)
	summary, err := os.ReadFile(summaryPath)
	f.requireSuccess(err)
	f.runJob("backup", location, "--keep", "1")
	// A coordinator that was paused before its write repeats it.
	f.requireSuccess(os.WriteFile(summaryPath, summary, 0o600))
	if backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location); len(backups) != 2 || !backups[0].IsComplete || backups[1].IsComplete {
		t.Errorf("the destination has the backups %+v, expected only the newer of 2 to be complete", backups)
	}
	f.runJob("backup", location, "--keep", "1")
	if backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location); len(backups) != 1 {
		t.Errorf("the destination has the backups %+v, expected 1", backups)
	}
}
