package operations

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// waitForFailure repeats a command until it fails with text in its output or its error.
func (f *fixture) waitForFailure(text string, arguments ...string) {
	f.t.Helper()
	testwait.Until(f.t, arguments[0]+" fails with "+text, func() bool {
		output, err := f.runCommand(arguments...)
		return err != nil && strings.Contains(output+err.Error(), text)
	})
}

func TestRecoveryComparesItsSourcesWithTheBackups(t *testing.T) {
	t.Parallel()
	directory, destination := t.TempDir(), filepath.Join(t.TempDir(), "backups")
	f, location := startFixture(t, devcluster.Options{Directory: directory, Regions: processcluster.ThreeRegions}), "file://"+destination
	for _, name := range []string{"restored", "ignored", "unchanged"} {
		f.runRedis("SET", "{"+name+"}key", "first")
	}
	f.expectOutput("is complete", "backup", location)
	restartSurvivor := f.killRegion(f.Nodes()[0].Region)
	f.client = processcluster.NewRedisClient(t, f.Nodes()[1])
	f.runRedis("SET", "{restored}key", "second")
	f.runRedis("SET", "{ignored}key", "second")
	var later adminapi.BackupJob
	output, err := processcluster.RunCommand(t, "backup", location, "--json", "--admin", f.Nodes()[1].AdminAddress)
	if err := errors.Join(err, json.Unmarshal([]byte(output), &later)); err != nil {
		t.Fatal(err)
	}
	restarts := []func(){f.killRegion(f.Nodes()[1].Region), f.killRegion(f.Nodes()[2].Region), restartSurvivor}
	if err := errors.Join(os.RemoveAll(filepath.Join(directory, f.Nodes()[1].Name)), os.RemoveAll(filepath.Join(directory, f.Nodes()[2].Name)),
		os.Rename(destination, destination+".unmounted")); err != nil {
		t.Fatal(err)
	}
	for _, restart := range restarts {
		restart()
	}
	f.waitForFailure(`a backup that is unreadable may have a later state of shard "unchanged"`, "recover", "--yes", "--force")
	if err := os.Rename(destination+".unmounted", destination); err != nil {
		t.Fatal(err)
	}
	conflict := "the backup " + later.ID + " in " + location + " has a later state"
	f.waitForFailure(conflict, "shard", "recover", "restored", "--yes")
	f.expectOutput(conflict, "shard", "recover", "restored", "--dry-run")
	f.expectFailure("2 shards are not recovered", "recover", "--yes", "--force")
	f.expectOutput("Dropped", "shard", "drop", "restored", "--force", "--yes")
	f.expectOutput("is complete", "restore", location, "--backup", later.ID, "--shard", "restored")
	f.expectOutput("Recovered shard", "shard", "recover", "ignored", "--yes", "--ignore-backups")
	for name, expected := range map[string]string{"restored": "second", "ignored": "first", "unchanged": "first"} {
		f.expectReply(expected, "GET", "{"+name+"}key")
	}
}
