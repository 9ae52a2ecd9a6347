package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestRestrictionMovesEarlierLayersAndKeepsEachBackup(t *testing.T) {
	t.Parallel()
	f, main, first, second := startFixture(t, fiveRegions), t.TempDir(), t.TempDir(), t.TempDir()
	location, toFirst, toSecond := "file://"+main, "--region-destination=a=file://"+first, "--region-destination=d=file://"+second
	data, states, secret := dataset{}, map[string]dataset{}, rand.Text()
	f.writeKeys(data, "private", 100, 1, 100)
	f.writeKeys(data, findNameInPartition("public", "private"), 1, 1, 10)
	data["private"]["{private}secret"] = secret
	f.runRedis("SET", "{private}secret", secret)
	runBackup := func(flags ...string) adminapi.BackupJob {
		f.writeKeys(data, "private", 1, 1, 100)
		job := f.runJob(append([]string{"backup", location}, flags...)...)
		states[job.ID] = data.clone()
		return job
	}
	expectSecretOnlyIn := func(job adminapi.BackupJob, expected string) {
		t.Helper()
		actual := slices.DeleteFunc([]string{main, first, second}, func(directory string) bool { return !containsText(t, directory, secret) })
		if !slices.Equal(actual, []string{expected}) || len(job.Warnings) > 0 {
			t.Fatalf("the value is in %q after the warnings %q, expected it only in %s, and none", actual, job.Warnings, expected)
		}
	}
	runBackup()
	runBackup()
	runBackup("--full")
	f.expectOutput("", "shard", "restrict", "private", "--regions", "a,b,c", "--wait")
	expectSecretOnlyIn(runBackup(toFirst), first)

	f.expectOutput("", "shard", "restrict", "private", "--regions", "c,d,e", "--wait")
	if job := runBackup(toSecond); !strings.Contains(strings.Join(job.Warnings, " "), "--region-destination a=URL") {
		t.Errorf("the backup without the former destination has the warnings %q, expected it to ask for that", job.Warnings)
	}
	expectSecretOnlyIn(runBackup(toFirst, toSecond, "--keep", "10"), second)
	for id, expected := range states {
		f.dropShards("private")
		f.expectOutput("is complete", "restore", location, toSecond, "--backup", id, "--shard", "private")
		f.expectData(expected)
		f.expectOutput("is complete: 2 of 2", "restore", location, toSecond, "--backup", id, "--check")
	}
}

func TestMoveWithinOneStoreWaitsForACheckAndKeepsAnUnverifiedLayer(t *testing.T) {
	t.Parallel()
	f, directory, alias, data := startFixture(t, devcluster.Options{}), t.TempDir(), t.TempDir()+"/alias", dataset{}
	f.requireSuccess(os.Symlink(directory, alias))
	location, regional := "file://"+directory, "--region-destination="+processcluster.ThreeRegions[0]+"=file://"+alias
	f.writeKeys(data, "acme", 20_000, 1, 1000)
	first := f.runJob("backup", location)
	f.expectOutput("", "shard", "restrict", "acme", "--regions", strings.Join(processcluster.ThreeRegions, ","), "--wait")
	check := f.runJob("restore", location, "--check", "--no-wait", "--max-rate", "0.1")
	f.expectOutput("a restore or a check uses the backup "+first.ID, "backup", location, regional)
	f.expectOutput("Canceled", "backup", "cancel", check.ID)

	copyPath := listFiles(t, directory, first.ID+"-*-*.layer")[0]
	f.requireSuccess(os.Truncate(copyPath, 10))
	f.expectOutput("it differs from the layer", "backup", location, regional, "--retry-timeout", "1s")
	f.expectOutput("is complete", "restore", location, "--check", "--backup", first.ID)
	f.requireSuccess(os.Remove(copyPath))
	f.runJob("backup", location, regional)
	if layers := listFiles(t, directory, first.ID+"*.layer"); !slices.Equal(layers, []string{copyPath}) {
		t.Errorf("the first backup has the layers %q, expected only %s", layers, copyPath)
	}
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", location, regional, "--backup", first.ID)
	f.expectData(data)
}

func TestMoveKeepsTheBackupsOfACopiedDestinationAndNamesForeignLayers(t *testing.T) {
	t.Parallel()
	f, root, data := startFixture(t, fiveRegions), t.TempDir(), dataset{}
	toFirst, toSecond := "--region-destination=a=file://"+root+"/first", "--region-destination=d=file://"+root+"/second"
	f.expectOutput("", "shard", "create", "acme", "--regions", "a,b,c")
	f.writeKeys(data, "acme", 10, 1, 100)
	first := f.runJob("backup", "file://"+root+"/original", toFirst)
	for _, name := range []string{"unused", "used"} {
		f.requireSuccess(os.CopyFS(root+"/"+name, os.DirFS(root+"/original")))
	}
	f.expectOutput("", "shard", "restrict", "acme", "--regions", "c,d,e", "--wait")
	f.expectOutput("was written through another URL", "backup", "file://"+root+"/used", toFirst, toSecond)
	f.expectOutput("is complete", "restore", "file://"+root+"/original", toFirst, "--check")
	f.runJob("backup", "file://"+root+"/original", toFirst, toSecond)
	if layers := listFiles(t, root+"/first", "*.layer"); len(layers) > 0 {
		t.Errorf("the excluded region's destination has the layers %q, expected none", layers)
	}
	f.expectOutput("is complete", "restore", "file://"+root+"/unused", toFirst, toSecond, "--backup", first.ID, "--check")
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", "file://"+root+"/unused", toSecond, "--regions", "c,d,e")
	f.expectData(data)
}

func TestRestrictionDeletesTheLayersOfACanceledBackup(t *testing.T) {
	t.Parallel()
	f, main := startFixture(t, devcluster.Options{}), t.TempDir()
	f.writeKeys(dataset{}, "acme", 4000, 1, 1000)
	canceled := f.runJob("backup", "file://"+main, "--no-wait", "--max-rate", "0.1")
	testwait.Until(t, "the upload has begun", func() bool { return len(listFiles(t, main, "*.layer.partial-*")) > 0 })
	leftPath := strings.Split(listFiles(t, main, "*.layer.partial-*")[0], ".partial-")[0]
	f.expectOutput("Canceled the backup", "backup", "cancel", canceled.ID)
	f.requireSuccess(os.WriteFile(leftPath, []byte("a layer that was finished before the cancellation"), 0o600))
	f.expectOutput("", "shard", "restrict", "acme", "--regions", strings.Join(processcluster.ThreeRegions, ","), "--wait")
	f.runJob("backup", "file://"+main, "--region-destination", processcluster.ThreeRegions[0]+"=file://"+t.TempDir())
	if layers := listFiles(t, main, "*.layer"); len(layers) > 0 {
		t.Errorf("the main destination has the layers %q, expected none", layers)
	}
}

func TestMoveDeletesTheLayersOfARenamedDestination(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t, fiveRegions), t.TempDir()
	toFirst, toSecond := "--region-destination=a=file://"+root+"/first", "--region-destination=d=file://"+root+"/second"
	f.expectOutput("", "shard", "create", "acme", "--regions", "a,b,c")
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	f.runJob("backup", "file://"+root+"/original", toFirst)
	f.requireSuccess(os.Rename(root+"/original", root+"/renamed"))
	f.expectOutput("", "shard", "restrict", "acme", "--regions", "c,d,e", "--wait")
	f.runJob("backup", "file://"+root+"/renamed", toFirst, toSecond)
	knownbug.ExpectFailure(t, "journal/bugs/security/restricted_shard_stays_in_main_backup_destination.md", "the excluded region has the layers", func() error {
		if layers := listFiles(t, root+"/first", "*.layer"); len(layers) > 0 {
			return fmt.Errorf("the excluded region has the layers %q, expected none", layers)
		}
		return nil
	})
}

func TestRetentionKeepsABackupUntilItHasAllItsDestinations(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), processcluster.ThreeRegions
	location := "file://" + root + "/main"
	toFirst, toSecond := "--region-destination="+regions[0]+"=file://"+root+"/first", "--region-destination="+regions[1]+"=file://"+root+"/second"
	f.expectOutput("", "shard", "create", "acme", "--regions", strings.Join(regions, ","))
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	first := f.runJob("backup", location, toFirst)
	f.expectOutput("the expired backup "+first.ID+" is kept", "backup", location, toSecond, "--keep", "1")
	job := f.runJob("backup", location, toFirst, toSecond, "--keep", "1")
	if objects := listFiles(t, root, first.ID+"*"); len(objects) > 0 || len(job.Warnings) > 0 {
		t.Errorf("the expired backup has the objects %q after the warnings %q, expected neither", objects, job.Warnings)
	}
}

func TestRetentionAsksANodeWithTheFormerKeyForTheDestinations(t *testing.T) {
	t.Parallel()
	root, regions := t.TempDir(), processcluster.ThreeRegions
	f := startFixture(t, devcluster.Options{BuildCommandPrefix: func(node devcluster.Node) []string {
		return []string{"env", "SUNKV_BACKUP_KEY_FILE=" + root + "/" + node.Region + ".key"}
	}})
	formerKey, formerErr := os.ReadFile(createKeyFile(t))
	key, err := os.ReadFile(createKeyFile(t))
	f.requireSuccess(errors.Join(formerErr, err))
	// writeKeyFiles gives each node commonKey, and the node in formerKeyRegion also formerKey.
	writeKeyFiles := func(commonKey []byte, formerKeyRegion string) {
		for _, region := range regions {
			content := commonKey
			if region == formerKeyRegion {
				content = slices.Concat(commonKey, formerKey)
			}
			f.requireSuccess(os.WriteFile(root+"/"+region+".key", content, 0o600))
		}
	}
	location := "file://" + root + "/main"
	toFirst, toSecond := "--region-destination="+regions[0]+"=file://"+root+"/first", "--region-destination="+regions[1]+"=file://"+root+"/second"
	f.expectOutput("", "shard", "create", "acme", "--regions", strings.Join(regions, ","))
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	writeKeyFiles(formerKey, "")
	first := f.runJob("backup", location, toFirst)
	for _, region := range regions {
		writeKeyFiles(key, region)
		f.expectOutput("the expired backup "+first.ID+" is kept", "backup", location, toSecond, "--keep", "1")
	}
	writeKeyFiles(key, "")
	f.expectOutput("no live node has the key", "backup", location, toSecond, "--keep", "1")
	if backups := decodeOutput[[]adminapi.ListedBackup](f, "backup", "list", location); len(backups) != 1 {
		t.Errorf("the destination has the backups %+v, expected 1", backups)
	}
}

func TestRestrictionMovesTheLayersOfADroppedShard(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), processcluster.ThreeRegions
	location, regional := "file://"+root+"/main", "--region-destination="+regions[0]+"=file://"+root+"/regional"
	data := dataset{}
	for _, name := range []string{"first", "second", "public"} {
		f.writeKeys(data, name, 10, 1, 100)
	}
	earlier := f.runJob("backup", location, regional)
	restrictAndDrop := func(name string) {
		f.expectOutput("", "shard", "restrict", name, "--regions", strings.Join(regions, ","), "--wait")
		f.dropShards(name)
	}
	expectMainLayerCount := func(job adminapi.BackupJob, expected int) {
		t.Helper()
		if layers := listFiles(t, root+"/main", "*.layer"); len(layers) != expected || len(job.Warnings) > 0 {
			t.Fatalf("the main destination has the layers %q after the warnings %q, expected %d and no warning", layers, job.Warnings, expected)
		}
	}
	restrictAndDrop("first")
	expectMainLayerCount(f.runJob("backup", location, regional), 2)
	restrictAndDrop("second")
	f.dropShards("public")
	f.expectOutput(`the dropped shard "second" keeps layers outside`, "backup", location)
	f.expectOutput(`shard "second" keeps layers outside`, "backup", location)
	expectMainLayerCount(f.runJob("backup", location, regional), 1)
	f.expectOutput("is complete", "restore", location, regional, "--backup", earlier.ID)
	f.expectData(data)
	// The base lacks the restored shard.
	restrictAndDrop("public")
	f.dropShards("first", "second")
	expectMainLayerCount(f.runJob("backup", location, regional), 0)

	// A shard that has failed its only backup has no layers.
	f.expectOutput("", "shard", "create", "unsaved", "--regions", strings.Join(regions, ","))
	f.expectFailure("pass --region-destination", "backup", location)
	f.dropShards("unsaved")
	expectMainLayerCount(f.runJob("backup", location), 0)
}

func TestRestrictionMovesTheLayersOfADroppedCopy(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t, fiveRegions), t.TempDir()
	const secret = "Qv7zRkW2pLx9"
	destinations := []string{"file://" + root + "/main"}
	addDestination := func(region string) {
		destinations = append(destinations, "--region-destination="+region+"=file://"+root+"/"+region)
	}
	runJob := func(command string, flags ...string) adminapi.BackupJob {
		return f.runJob(slices.Concat([]string{command}, destinations, flags)...)
	}
	restrictShard := func(name, regions string) {
		f.expectOutput("", "shard", "restrict", name, "--regions", regions, "--wait")
	}
	expectMoveFrom := func(destination string) {
		t.Helper()
		hadValue, job := containsText(t, root+"/"+destination, secret), runJob("backup")
		if hasValue := containsText(t, root+"/"+destination, secret); !hadValue || hasValue || len(job.Warnings) > 0 {
			t.Fatalf("the destination %s has the value = %t before the backup and %t after it, with the warnings %q: expected true, false and none",
				destination, hadValue, hasValue, job.Warnings)
		}
	}
	addDestination("a")
	f.runRedis("SET", "{acme}key", secret)
	runJob("backup")
	runJob("restore", "--shard", "acme", "--as", "unrestricted")
	restrictShard("acme", "a,b,c")
	runJob("restore", "--shard", "acme", "--as", "restricted")
	earlier := runJob("backup")
	f.dropShards("unrestricted")
	expectMoveFrom("main")

	// This drop precedes the restriction, and only the region c is allowed for both shards.
	f.dropShards("restricted")
	runJob("backup")
	restrictShard("acme", "c,d,e")
	addDestination("c")
	addDestination("d")
	expectMoveFrom("a")
	runJob("restore", "--backup", earlier.ID, "--shard", "unrestricted", "--shard", "restricted")
	f.expectData(dataset{"unrestricted": {"{unrestricted}key": secret}, "restricted": {"{restricted}key": secret}})

	// No region is allowed for the copy at its backup, for the copy at its drop, and for the source.
	runJob("restore", "--shard", "acme", "--as", "disjoint")
	runJob("backup")
	restrictShard("disjoint", "a,c,d")
	f.dropShards("disjoint")
	restrictShard("acme", "a,b,e")
	if warnings := runJob("backup").Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], `a dropped copy of shard "acme"`) {
		t.Errorf("the backup has the warnings %q, expected one for the copy that cannot move", warnings)
	}
}

func TestRestrictionMovesTheLayersOfARefreshedCopyWhoseNameIsUsedAgain(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), processcluster.ThreeRegions
	location, regional := "file://"+root+"/main", "--region-destination="+regions[0]+"=file://"+root+"/regional"
	const secret = "Qv7zRkW2pLx9"
	f.runRedis("SET", "{acme}key", secret)
	f.runJob("backup", location, regional)
	restore := []string{"restore", location, regional, "--shard", "acme", "--as", "copy"}
	f.runJob(restore...)
	f.runJob(append(restore, "--replace", "--yes")...)
	f.expectOutput("", "shard", "restrict", "acme", "--regions", strings.Join(regions, ","), "--wait")
	f.runJob("backup", location, regional)
	if !containsText(t, root+"/main", secret) {
		t.Fatal("the main destination lacks the value of the live copy")
	}
	f.dropShards("copy")
	f.runRedis("SET", "{copy}key", "unrelated")
	if job := f.runJob("backup", location, regional); containsText(t, root+"/main", secret) || len(job.Warnings) > 0 {
		t.Errorf("the main destination has the value of the dropped copy, or the backup has the warnings %q", job.Warnings)
	}
}

func TestRestrictionMovesTheLayersOfIndirectCopies(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), processcluster.ThreeRegions
	runJob := func(command string, flags ...string) adminapi.BackupJob {
		return f.runJob(append([]string{command, "file://" + root + "/main", "--region-destination=" + regions[0] + "=file://" + root + "/regional"}, flags...)...)
	}
	values := map[string]string{"chained": "Qv7zRkW2pLx9", "restored": "Hn4cTyB8mJd3", "replaced": "Xs6gFuE1wKa5", "detached": "Zr2bNoV9iPc7"}
	f.runRedis("SET", "{acme}key", "value")
	runJob("backup")
	for _, name := range []string{"copy", "restored", "replaced"} {
		runJob("restore", "--shard", "acme", "--as", name)
	}
	runJob("backup")
	f.dropShards("restored")
	runJob("restore", "--shard", "copy", "--as", "chained")
	runJob("restore", "--shard", "restored")
	runJob("restore", "--shard", "replaced", "--replace", "--yes")
	runJob("restore", "--shard", "copy", "--as", "detached", "--regions=")
	for name, value := range values {
		f.runRedis("SET", "{"+name+"}own", value)
	}
	earlier := runJob("backup")
	f.dropShards("chained", "restored", "replaced", "detached")
	f.expectOutput("", "shard", "restrict", "acme", "--regions", strings.Join(regions, ","), "--wait")
	if warnings := runJob("backup").Warnings; len(warnings) > 0 {
		t.Errorf("the backup has the warnings %q, expected none", warnings)
	}
	for name, value := range values {
		if actual, expected := containsText(t, root+"/main", value), name == "detached"; actual != expected {
			t.Errorf("the main destination has the value of shard %q = %t, expected %t", name, actual, expected)
		}
	}
	runJob("restore", "--backup", earlier.ID, "--shard", "chained")
	f.expectData(dataset{"chained": {"{chained}key": "value", "{chained}own": values["chained"]}})
}

func TestLayersOfAnEarlierShardOfTheNameMoveToARegionThatBothAllow(t *testing.T) {
	t.Parallel()
	f, root, data := startFixture(t, fiveRegions), t.TempDir(), dataset{}
	arguments := []string{"file://" + root + "/main"}
	for _, region := range []string{"a", "c", "d"} {
		arguments = append(arguments, "--region-destination="+region+"=file://"+root+"/"+region)
	}
	f.expectOutput("", "shard", "create", "acme", "--regions", "a,b,c", "--home", "a")
	f.writeKeys(data, "acme", 10, 1, 100)
	earlier := f.runJob(slices.Concat([]string{"backup"}, arguments[:2])...)
	f.dropShards("acme")
	f.expectOutput("", "shard", "create", "acme", "--regions", "c,d,e", "--home", "d")
	// The present shard keeps the destination of this backup, which the earlier one excludes.
	f.runJob("backup", arguments[0], arguments[1], arguments[3])
	job := f.runJob(slices.Concat([]string{"backup"}, arguments)...)
	if layers := listFiles(t, root, earlier.ID+"*.layer"); len(layers) != 1 || !strings.HasPrefix(layers[0], root+"/c/") || len(job.Warnings) > 0 {
		t.Errorf("the earlier shard has the layers %q after the warnings %q, expected one in the region c and no warning", layers, job.Warnings)
	}
	f.runJob(slices.Concat([]string{"restore", "--check", "--backup", earlier.ID}, arguments)...)
}

func TestRestrictionMovesTheLayersFromBeforeReplacements(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t, fiveRegions), t.TempDir()
	destinations := []string{"file://" + root + "/main", "--region-destination=a=file://" + root + "/first", "--region-destination=d=file://" + root + "/second"}
	runJob := func(command string, flags ...string) adminapi.BackupJob {
		return f.runJob(slices.Concat([]string{command}, destinations, flags)...)
	}
	f.expectOutput("", "shard", "create", "acme", "--regions", "a,b,c")
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	// Only the second backup links the first id to the last.
	var backupIDs []string
	for range 2 {
		backupIDs = append(backupIDs, runJob("backup").ID)
		f.dropShards(runJob("restore", "--shard", "acme", "--replace", "--yes").Replacement.ArchiveName)
	}
	f.expectOutput("", "shard", "restrict", "acme", "--regions", "c,d,e", "--wait")
	if job, layers := runJob("backup"), listFiles(t, root+"/first", "*.layer"); len(layers) > 0 || len(job.Warnings) > 0 {
		t.Errorf("the excluded region has the layers %q after the warnings %q, expected neither", layers, job.Warnings)
	}
	for _, id := range backupIDs {
		runJob("restore", "--check", "--backup", id)
	}
}

func TestRenewedRestrictionDeletesTheLayersOfACanceledBackup(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), strings.Join(processcluster.ThreeRegions, ",")
	backup := []string{"backup", "file://" + root + "/main", "--region-destination=" + processcluster.ThreeRegions[0] + "=file://" + root + "/regional"}
	f.expectOutput("", "shard", "create", "acme", "--regions", regions)
	f.writeKeys(dataset{}, "acme", 8000, 1, 1000)
	f.runJob(backup...)
	f.expectOutput("", "shard", "restrict", "acme", "--any")
	f.runJob(append(backup, "--no-wait", "--max-rate", "0.1")...)
	testwait.Until(t, "the upload has begun", func() bool { return len(listFiles(t, root+"/main", "*.layer.partial-*")) > 0 })
	leftPath, _, _ := strings.Cut(listFiles(t, root+"/main", "*.layer.partial-*")[0], ".partial-")
	f.expectOutput("Canceled", "backup", "cancel")
	f.requireSuccess(os.WriteFile(leftPath, []byte("a layer that was finished before the cancellation"), 0o600))
	f.expectOutput("", "shard", "restrict", "acme", "--regions", regions, "--wait")
	f.runJob(backup...)
	if layers := listFiles(t, root+"/main", "*.layer"); len(layers) > 0 {
		t.Errorf("the main destination has the layers %q, expected none", layers)
	}
}

func TestRestrictionMovesTheLayersOfADroppedShardThatTheBaseLacks(t *testing.T) {
	t.Parallel()
	root, regions, keyPath, data := t.TempDir(), processcluster.ThreeRegions, createKeyFile(t), dataset{}
	f := startFixture(t, devcluster.Options{}, "SUNKV_BACKUP_KEY_FILE="+keyPath)
	location, regional := "file://"+root+"/main", "--region-destination="+regions[0]+"=file://"+root+"/regional"
	for _, name := range []string{"restored", "rekeyed", "reported"} {
		f.writeKeys(data, name, 10, 1, 100)
	}
	earlier := f.runJob("backup", location, regional)
	restrictAndDrop := func(name string) {
		f.expectOutput("", "shard", "restrict", name, "--regions", strings.Join(regions, ","), "--wait")
		f.dropShards(name)
	}
	expectEarlierLayerCount := func(cause string, expected int) {
		t.Helper()
		job := f.runJob("backup", location, regional)
		if layers := listFiles(t, root+"/main", earlier.ID+"*.layer"); len(layers) != expected || len(job.Warnings) > 0 {
			t.Errorf("after %s, the main destination has the layers %q with the warnings %q, expected %d and no warning", cause, layers, job.Warnings, expected)
		}
	}
	changeKey := func() {
		formerKeys, formerErr := os.ReadFile(keyPath)
		key, err := os.ReadFile(createKeyFile(t))
		f.requireSuccess(errors.Join(formerErr, err))
		f.requireSuccess(os.WriteFile(keyPath, slices.Concat(key, formerKeys), 0o600))
	}

	f.expectOutput("", "backup", root+"/restored.backup", "--shard", "restored")
	f.dropShards("restored")
	f.runJob("backup", location, regional)
	f.expectOutput("", "restore", root+"/restored.backup")
	restrictAndDrop("restored")
	expectEarlierLayerCount("a restore from a file", 2)

	restrictAndDrop("rekeyed")
	changeKey()
	expectEarlierLayerCount("a change of the key", 1)

	// A move would wait for this check, with a warning.
	f.writeKeys(dataset{}, "large", 12_000, 1, 1000)
	f.runJob("backup", location, regional)
	check := f.runJob("restore", location, regional, "--check", "--no-wait", "--max-rate", "0.1")
	expectEarlierLayerCount("no further drop", 1)
	f.expectOutput("Canceled", "backup", "cancel", check.ID)

	restrictAndDrop("reported")
	changeKey()
	if job := f.runJob("backup", location); !strings.Contains(strings.Join(job.Warnings, " "), `shard "reported" keeps layers outside`) {
		t.Errorf("the backup without --region-destination has the warnings %q, expected one for the dropped shard", job.Warnings)
	}
	expectEarlierLayerCount("a backup without --region-destination", 0)
	f.expectOutput("is complete", "restore", location, regional, "--backup", earlier.ID)
	f.expectData(data)
}

func TestChangedRegionURLIsRefusedUntilItsLayersAreMoved(t *testing.T) {
	t.Parallel()
	f, root := startFixture(t, fiveRegions), t.TempDir()
	location, toAllowed := "file://"+root+"/main", "--region-destination=d=file://"+root+"/allowed"
	toFormer, toCurrent := "--region-destination=a=file://"+root+"/former", "--region-destination=a=file://"+root+"/current"
	f.expectOutput("", "shard", "create", "acme", "--regions", "a,b,c")
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	first := f.runJob("backup", location, toFormer)
	f.expectFailure("has changed from file://"+root+"/former", "backup", location, toCurrent, "--keep", "1")
	// Only the summary of this backup still shows the former URL.
	f.runJob("backup", location, "--region-destination=b=file://"+root+"/other")
	f.expectFailure("--confirm-url-change a", "backup", location, toCurrent, toAllowed, "--every", "1h", "--confirm-url-change=d")
	f.requireSuccess(os.Rename(root+"/former", root+"/current"))
	f.runJob("backup", location, toCurrent, "--confirm-url-change=a")
	f.expectOutput("is complete", "restore", location, toCurrent, "--check", "--backup", first.ID)
	f.expectOutput("", "shard", "restrict", "acme", "--regions", "c,d,e", "--wait")
	f.runJob("backup", location, toCurrent, toAllowed)
	if layers := listFiles(t, root+"/current", "*.layer"); len(layers) > 0 {
		t.Errorf("the excluded region's destination has the layers %q, expected none", layers)
	}
}

func TestRetentionKeepsTheLayersOfACopyAtAFormerRegionURL(t *testing.T) {
	t.Parallel()
	f, root, regions := startFixture(t, devcluster.Options{}), t.TempDir(), processcluster.ThreeRegions
	toFormer, toCurrent := "--region-destination="+regions[0]+"=file://"+root+"/former", "--region-destination="+regions[0]+"=file://"+root+"/current"
	f.expectOutput("", "shard", "create", "acme", "--regions", strings.Join(regions, ","))
	f.writeKeys(dataset{}, "acme", 10, 1, 100)
	f.runJob("backup", "file://"+root+"/main", toFormer)
	f.requireSuccess(os.CopyFS(root+"/copy", os.DirFS(root+"/main")))
	f.runJob("backup", "file://"+root+"/main", toCurrent, "--keep", "1", "--confirm-url-change", regions[0])
	f.expectOutput("is complete: 1 of 1", "restore", "file://"+root+"/copy", toFormer, "--check")
}
