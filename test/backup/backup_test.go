package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

var fiveRegions = devcluster.Options{Regions: []string{"a", "b", "c", "d", "e"}, RTTMillis: [][]float64{
	{0, 15, 15, 50, 50}, {15, 0, 15, 50, 50}, {15, 15, 0, 50, 50}, {50, 50, 50, 0, 15}, {50, 50, 50, 15, 0},
}}

func TestIncrementalBackupsRestoreEachState(t *testing.T) {
	t.Parallel()
	f, data, location := startFixture(t, devcluster.Options{}), dataset{}, "file://"+t.TempDir()
	f.writeKeys(data, "busy", 5000, 1, 1000)
	f.writeKeys(data, "idle", 100, 1, 1000)
	f.writeKeys(data, "dropped", 1, 1, 10)
	full, firstState := f.runJob("backup", location), data.clone()

	f.dropShards("dropped")
	delete(data, "dropped")
	f.writeKeys(data, "busy", 5000, 100, 1000)
	f.deleteKey(data, "busy", 7)
	f.expectOutput("", "shard", "pin", "idle", "--leader", "frankfurt")
	start := time.Now().Add(24 * time.Hour).UTC()
	f.expectOutput("", "hint", "add", "idle", "--region", "virginia", "--start", start.Format(time.RFC3339), "--end", start.Add(time.Hour).Format(time.RFC3339))
	f.runRedis("ACL", "SETUSER", "indexer", "on", ">password", "~{idle}*", "+@read")
	if job := f.runJob("backup", location); job.ShardCount != 2 || job.ReadBytes == 0 || max(job.ReadBytes, job.TransferredBytes) > job.SizeBytes*3/100 {
		t.Errorf("the backup after 1%% of changes is %+v, expected it to read and write under 3%% of 2 shards", job)
	}
	if job := f.runJob("backup", location); job.ReadBytes+job.TransferredBytes != 0 {
		t.Errorf("the backup without changes is %+v, expected no read or written record", job)
	}
	f.expectFailure("exists with other data", "restore", location, "--backup", full.ID, "--shard", "busy")
	f.expectFailure("holds no such shard", "restore", location, "--shard", "dropped")

	target := startFixture(t, devcluster.Options{})
	target.expectOutput("is complete: 2 of 2 shards", "restore", location)
	target.expectData(data)
	target.expectOutput("virginia", "hint", "list", "idle")
	if shard := decodeOutput[adminapi.Shard](target, "shard", "show", "idle"); shard.Pin == nil || shard.Pin.Leader != "frankfurt" {
		t.Errorf("the restored pin is %+v, expected the leader frankfurt", shard.Pin)
	}
	testwait.Until(t, "the users are restored", func() bool {
		return fmt.Sprint(target.runRedis("ACL", "LIST")) == fmt.Sprint(f.runRedis("ACL", "LIST"))
	})
	target.runRedis("ACL", "SETUSER", "other")
	target.runRedis("ACL", "DELUSER", "indexer")
	target.writeKeys(data, "busy", 1, 1, 10)
	target.expectOutput(`the user "indexer" is not restored`, "restore", location)
	target.expectData(data)
	target.runRedis("ACL", "DELUSER", "other")
	target.expectOutput(`the user "indexer" is not restored`, "restore", location)

	// A restored shard has another id, so its next layer is a full one.
	f.dropShards("busy")
	f.expectOutput("2 of 2 shards", "restore", location, "--backup", full.ID, "--shard", "busy", "--shard", "dropped")
	f.expectData(firstState)
	f.runJob("backup", location)
	f.expectOutput("3 of 3 shards", "restore", location, "--check")
	if job := f.runJob("backup", location, "--full"); job.TransferredBytes < job.SizeBytes {
		t.Errorf("the backup with --full is %+v, expected all records", job)
	}
}

func TestRestoreBesideAndInPlaceOfALiveShard(t *testing.T) {
	t.Parallel()
	f, data, location := startFixture(t, devcluster.Options{}), dataset{}, "file://"+t.TempDir()
	f.writeKeys(data, "acme", 10, 1, 100)
	f.runJob("backup", location)
	f.writeKeys(data, "acme", 10, 2, 100)
	chosen, chosenState := f.runJob("backup", location), data.clone()
	f.writeKeys(data, "acme", 20, 1, 100)
	f.runJob("backup", location)
	restore := []string{"restore", location, "--backup", chosen.ID, "--shard", "acme"}
	f.expectOutput("is complete: 1 of 1", append(restore, "--as", "copy")...)
	f.expectData(dataset{"copy": {"{copy}key:0": chosenState["acme"]["{acme}key:0"], "{copy}key:15": ""}})
	f.expectData(data)
	archiveName := f.runJob(append(restore, "--replace", "--yes")...).Replacement.ArchiveName
	chosenState["acme"]["{acme}key:15"] = ""
	f.expectData(chosenState)
	f.expectOutput("An earlier run has replaced", append(restore, "--replace", "--yes")...)

	f.expectOutput("is complete: 3 of 3", "backup", location)
	target := startFixture(t, devcluster.Options{})
	target.expectOutput("is complete: 3 of 3", "restore", location)
	target.expectData(chosenState)
	target.expectOutput("Replaced shard", "restore", location, "--shard", archiveName, "--as", "acme", "--replace", "--again", "--yes")
	target.expectData(data)
}

func TestDamagedAndMissingObjectsAreNamed(t *testing.T) {
	t.Parallel()
	f, data, directory := startFixture(t, devcluster.Options{}), dataset{}, t.TempDir()
	location := "file://" + directory
	for _, name := range []string{"damaged", "missing", "intact"} {
		f.writeKeys(data, name, 10, 1, 100)
	}
	first, firstState := f.runJob("backup", location), data.clone()
	writeLayer := func(name string) string {
		f.writeKeys(data, name, 1, 1, 100)
		return listFiles(t, directory, f.runJob("backup", location).ID+"*.layer")[0]
	}
	damagedPath, missingPath := writeLayer("damaged"), writeLayer("missing")
	content, err := os.ReadFile(damagedPath)
	content[len(content)/2] ^= 1
	if err := errors.Join(err, os.WriteFile(damagedPath, content, 0o600), os.Remove(missingPath)); err != nil {
		t.Fatal(err)
	}
	f.expectFailure(damagedPath+": not a valid backup", "restore", location, "--check")
	f.dropShards("damaged", "intact")
	f.expectFailure(missingPath+": the object does not exist", "restore", location, "--check", "--shard", "missing")
	f.expectFailure(damagedPath, "restore", location)
	f.expectData(dataset{"intact": data["intact"]})
	f.expectReserved("damaged")
	f.expectOutput("is complete", "restore", location, "--cancel")
	f.expectData(dataset{"damaged": {"{damaged}key:0": ""}})
	f.expectOutput("is complete", "restore", location, "--backup", first.ID, "--shard", "damaged")
	f.expectData(dataset{"damaged": firstState["damaged"]})

	f.expectOutput(`shard "missing" is saved in full`, "backup", location)
	last := f.runJob("restore", location, "--check")
	for _, path := range listFiles(t, directory, last.BackupID+"*.manifest") {
		if err := os.Truncate(path, 10); err != nil {
			t.Fatal(err)
		}
	}
	f.expectFailure(".manifest: not a valid backup", "restore", location)
	f.expectOutput("is complete: 3 of 3", "backup", location)
	f.expectOutput("is complete: 3 of 3", "restore", location, "--check")
}

func containsText(t *testing.T, directory, text string) bool {
	return slices.ContainsFunc(listFiles(t, directory, "*"), func(path string) bool {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return bytes.Contains(content, []byte(text))
	})
}

func TestRestrictedShardReachesOnlyADestinationInItsRegions(t *testing.T) {
	t.Parallel()
	f, main, forbidden, allowed := startFixture(t, fiveRegions), t.TempDir(), t.TempDir(), t.TempDir()
	const secret = "Qv7zRkW2pLx9"
	data := dataset{"private": {"{private}key": secret}, "public": {"{public}key": "open"}}
	f.expectOutput("c, d, e", "shard", "create", "private", "--regions", "c,d,e")
	f.runRedis("SET", "{private}key", secret)
	f.runRedis("SET", "{public}key", "open")
	location, toForbidden, toAllowed := "file://"+main, "--region-destination=a=file://"+forbidden, "--region-destination=d=file://"+allowed
	f.expectFailure(`shard "private": invalid request: it is restricted`, "backup", location, toForbidden)
	f.expectOutput("is complete: 2 of 2", "backup", location, toForbidden, toAllowed)
	if containsText(t, main, secret) || containsText(t, forbidden, secret) || !containsText(t, allowed, secret) {
		t.Fatal("the restricted value is not exactly in the destination of its region")
	}
	f.dropShards("private", "public")
	f.expectFailure("--region-destination d=URL", "restore", location)
	f.expectReserved("private")
	f.expectOutput("is complete: 2 of 2", "restore", location, toAllowed)
	f.expectData(data)
	f.expectFailure("exists with the allowed regions", "shard", "create", "private", "--regions", "a,b,c")
}

func TestScheduleAndRetention(t *testing.T) {
	t.Parallel()
	// The hyphen cannot occur in the Base64 of an encrypted object's header.
	const keptName = "kept-7Qz"
	data, directory, keyPath := dataset{}, t.TempDir(), filepath.Join(t.TempDir(), "backup.key")
	if _, err := processcluster.RunCommand(t, "backup", "keygen", keyPath); err != nil {
		t.Fatal(err)
	}
	f, location := startFixture(t, devcluster.Options{}, "SUNKV_BACKUP_KEY_FILE="+keyPath), "file://"+directory
	f.expectFailure("file exists", "backup", "keygen", keyPath)
	f.writeKeys(data, keptName, 10, 1, 100)
	f.writeKeys(data, "dropped", 10, 1, 100)
	first := f.runJob("backup", location)
	f.dropShards("dropped")
	delete(data, "dropped")
	f.writeKeys(data, keptName, 1, 1, 100)
	foreignPath := filepath.Join(filepath.Dir(listFiles(t, directory, "*.layer")[0]), "notes.txt")
	if err := os.WriteFile(foreignPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	f.expectOutput("every 1s", "backup", location, "--every", "1s", "--keep", "2")
	var status adminapi.BackupStatus
	testwait.Until(t, "the schedule has started 3 backups", func() bool {
		status = decodeOutput[adminapi.BackupStatus](f, "backup", "status")
		return len(status.Jobs) > 3
	})
	if _, metrics := f.findCoordinator(); metrics["sunkv_backup_interval_seconds"] != 1 || !(metrics["sunkv_backup_age_seconds"] > 0) || metrics["sunkv_backup_failed"] != 0 {
		t.Errorf("the metrics have the interval %g and the age %g, expected 1 and a positive one", metrics["sunkv_backup_interval_seconds"], metrics["sunkv_backup_age_seconds"])
	}
	f.expectOutput("No backup is scheduled", "backup", "unschedule")
	status = decodeOutput[adminapi.BackupStatus](f, "backup", "status")
	if last := f.waitForCompletion(status.Jobs[len(status.Jobs)-1].ID); len(last.Warnings) > 0 {
		t.Errorf("the last backup has the warnings %q", last.Warnings)
	}
	backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location)
	if remaining := listFiles(t, directory, first.ID+"*"); len(backups) != 2 || len(remaining) != 1 || len(listFiles(t, directory, "notes.txt")) != 1 {
		t.Fatalf("the destination has the backups %+v and %q of the first, expected 2, the one layer that they use, and the foreign file", backups, remaining)
	}
	if containsText(t, directory, keptName) {
		t.Error("an object has a shard's name in plain text")
	}
	f.dropShards(keptName)
	f.expectOutput("is complete", "restore", location, "--backup", backups[1].ID)
	f.expectData(data)

	// A new first key starts full layers, and the old one still reads the earlier backup.
	oldKey, err := os.ReadFile(keyPath)
	if err := errors.Join(err, os.Remove(keyPath)); err != nil {
		t.Fatal(err)
	}
	f.expectOutput("Wrote the key", "backup", "keygen", keyPath)
	f.expectFailure("lacks that key", "restore", location, "--check")
	newKey, err := os.ReadFile(keyPath)
	if err := errors.Join(err, os.WriteFile(keyPath, append(newKey, oldKey...), 0o600)); err != nil {
		t.Fatal(err)
	}
	if job := f.runJob("backup", location, "--keep", "2"); len(job.Warnings) > 0 {
		t.Errorf("the backup with a new key has the warnings %q", job.Warnings)
	}
	f.expectOutput("is complete", "restore", location, "--check")
	f.expectOutput("is complete", "restore", location, "--check", "--backup", backups[0].ID)
}

func TestBadRequestsAndCancellation(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, devcluster.Options{}), t.TempDir()
	location := "file://" + directory
	for expected, arguments := range map[string][]string{
		"expected s3://BUCKET/PREFIX":  {"backup", "ftp://backups"},
		"--keep applies only to a URL": {"backup", filepath.Join(directory, "file"), "--keep", "1"},
		"--shard applies only to a fi": {"backup", location, "--shard", "acme"},
		"backups to keep is -1":        {"backup", location, "--keep", "-1"},
		"the interval is 0 s":          {"backup", location, "--every", "0s"},
		"expected positive values":     {"backup", location, "--max-rate", "0"},
		`unknown region "mars"`:        {"backup", location, "--region-destination", "mars=" + location},
		"expected REGION=URL":          {"backup", location, "--region-destination", location},
		"has no backup":                {"restore", location},
		"the backup id is":             {"restore", location, "--backup", "../other"},
		"the object does not exist":    {"restore", location, "--backup", "20270101-000000.000"},
		"no backup is running":         {"backup", "cancel"},
	} {
		f.expectFailure(expected, arguments...)
	}
	f.writeKeys(dataset{}, "slow", 4000, 1, 1000)
	f.runJob("backup", location, "--no-wait", "--max-rate", "0.1")
	testwait.Until(t, "the upload has begun", func() bool { return len(listFiles(t, directory, "*.layer.partial-*")) > 0 })
	f.expectOutput("Canceled the backup", "backup", "cancel")
	job := f.runJob("backup", location, "--keep", "1")
	if all, own := listFiles(t, directory, "*"), listFiles(t, directory, job.ID+"*"); len(all) != len(own) {
		t.Errorf("the destination has %d objects, of which the last backup has written %d: expected none of the canceled one", len(all), len(own))
	}
}

// startInSeparateDirectories returns a cluster in which /proc/self/cwd is another directory on each node.
func startInSeparateDirectories(t *testing.T) *fixture {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /proc/self/cwd")
	}
	return startFixture(t, devcluster.Options{BuildCommandPrefix: func(devcluster.Node) []string { return []string{"env", "--chdir", t.TempDir()} }})
}

func TestDirectoryThatNodesDoNotShareFails(t *testing.T) {
	t.Parallel()
	f := startInSeparateDirectories(t)
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	f.expectFailure("a destination that all nodes share", "backup", "file:///proc/self/cwd/backups")
}

func TestFailedRestoreUnderAnotherNameKeepsItUntilTheCancellation(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, devcluster.Options{}), t.TempDir()
	f.writeKeys(dataset{}, "acme", 10, 1, 10)
	restore := []string{"restore", "file://" + directory, "--backup", f.runJob("backup", "file://"+directory).ID, "--shard", "acme", "--as", "copy"}
	f.requireSuccess(os.Remove(listFiles(t, directory, "*.layer")[0]))
	f.expectFailure("the object does not exist", restore...)
	f.expectReserved("copy")
	f.expectFailure("release the name with sunkv shard drop", "backup", "file://"+directory, "--retry-timeout", "1s")
	f.expectOutput("is complete", append(restore, "--cancel")...)
	f.expectData(dataset{"copy": {"{copy}key:0": ""}})
	f.expectOutput("is complete: 1 of 1", "backup", "file://"+directory)
}
