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
	regions := strings.Join(processcluster.ThreeRegions, ",")
	regional := "--region-destination=" + processcluster.ThreeRegions[0] + "=file://" + t.TempDir()
	for _, name := range []string{"single", "bulk", "restricted", "ignored", "unchanged"} {
		f.runRedis("SET", "{"+name+"}key", "first")
	}
	f.expectOutput("is complete", "backup", location, regional)
	restartSurvivor := f.killRegion(f.Nodes()[0].Region)
	f.client = processcluster.NewRedisClient(t, f.Nodes()[1])
	for _, name := range []string{"single", "bulk", "restricted", "ignored"} {
		f.runRedis("SET", "{"+name+"}key", "second")
	}
	if _, err := processcluster.RunCommand(t, "shard", "restrict", "restricted", "--regions", regions, "--admin", f.Nodes()[1].AdminAddress); err != nil {
		t.Fatal(err)
	}
	var later adminapi.BackupJob
	output, err := processcluster.RunCommand(t, "backup", location, regional, "--json", "--admin", f.Nodes()[1].AdminAddress)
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
	f.waitForFailure(`"unchanged": refused: a backup that is unreadable`, "recover", "--yes", "--force")
	if err := os.Rename(destination+".unmounted", destination); err != nil {
		t.Fatal(err)
	}
	f.waitForFailure("The recovery does not use it, because it allows only the regions", "shard", "recover", "restricted", "--yes")
	f.expectOutput("the backup "+later.ID+" is later", "shard", "recover", "single", "--dry-run")
	f.expectOutput("Loaded the backup "+later.ID, "shard", "recover", "single", "--yes")
	f.expectOutput("Loaded the backup "+later.ID, "shard", "recover", "restricted", "--yes", "--regions", regions)
	f.expectOutput("Recovered shard", "shard", "recover", "ignored", "--yes", "--ignore-backups")
	f.expectOutput("Loaded 1 shard from a backup", "recover", "--yes", "--force")
	f.expectOutput(": equal", "shard", "check", "bulk")
	for name, expected := range map[string]string{"single": "second", "bulk": "second", "restricted": "second", "ignored": "first", "unchanged": "first"} {
		f.expectReply(expected, "GET", "{"+name+"}key")
	}
}
