package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/release"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/version"
)

// upgradeFixture is a cluster whose nodes start the binary behind linkPath.
type upgradeFixture struct {
	*fixture
	directory, linkPath string
}

func startUpgradeFixture(t *testing.T, binary string) *upgradeFixture {
	f := &upgradeFixture{directory: t.TempDir(), linkPath: filepath.Join(t.TempDir(), "sunkv")}
	if err := os.Symlink(binary, f.linkPath); err != nil {
		t.Fatal(err)
	}
	f.fixture = startFixture(t, devcluster.Options{Binary: f.linkPath, Directory: f.directory, Regions: fourRegions})
	return f
}

func (f *upgradeFixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *upgradeFixture) installBinary(binary string) {
	f.requireSuccess(errors.Join(os.Remove(f.linkPath), os.Symlink(binary, f.linkPath)))
}

// restartAllWith kills all nodes, so that their stores have logs to replay.
func (f *upgradeFixture) restartAllWith(binary string) {
	f.KillAll()
	f.installBinary(binary)
	f.requireSuccess(f.RestartAll(f.t.Context()))
}

// expectRefusedRoll starts the current binary on the store of one node, and then the installed binary again.
func (f *upgradeFixture) expectRefusedRoll(clusterVersion version.Number) {
	node := f.Nodes()[0]
	restart := f.killRegion(node.Region)
	_, err := processcluster.RunCommand(f.t, "node", "--name", node.Name, "--region", node.Region, "--data-dir", filepath.Join(f.directory, node.Name),
		"--client-address", node.ClientAddress, "--admin-address", node.AdminAddress, "--peer-address", "127.0.0.1:0", "--cache-mib", "64")
	if expected := fmt.Sprint("is running at cluster version ", clusterVersion); !strings.Contains(fmt.Sprint(err), expected) {
		f.t.Fatalf("the current binary returned %v, expected %q", err, expected)
	}
	restart()
	f.requireSuccess(f.WaitUntilReady(f.t.Context()))
}

func (f *upgradeFixture) waitForClusterVersion(expected version.Number) {
	testwait.Until(f.t, fmt.Sprint("the cluster has version ", expected), func() bool {
		var status adminapi.UpgradeStatus
		f.decodeOutput(&status, "upgrade", "status")
		return status.ClusterVersion == expected
	})
}

func TestUpgradeOfAStoppedCluster(t *testing.T) {
	t.Parallel()
	currentBinary := processcluster.BuildBinary(t)
	// Each cluster runs the releases of these versions in turn, and never finalizes.
	for _, releases := range [][]version.Number{{2}, {3}, {4}, {5}, {4, 5}, {5, 6}, {6}, {2, 3, 4, 5, 6}} {
		t.Run(fmt.Sprint("releases ", releases), func(t *testing.T) {
			t.Parallel()
			oldBinary := release.BuildBinary(t, release.Commits[releases[0]])
			f := startUpgradeFixture(t, oldBinary)
			f.writeSample()
			clusterVersion := releases[0]
			for _, next := range releases[1:] {
				oldBinary, clusterVersion = release.BuildBinary(t, release.Commits[next]), min(next, version.Initial)
				f.restartAllWith(oldBinary)
			}
			backupPath := filepath.Join(t.TempDir(), "old.backup")
			if output, err := exec.Command(oldBinary, "backup", backupPath, "--admin", f.Nodes()[0].AdminAddress).CombinedOutput(); err != nil {
				t.Fatalf("the backup with the old binary failed: %v: %s", err, output)
			}
			if clusterVersion < version.Min {
				f.expectRefusedRoll(clusterVersion)
			}
			// The replicas have applied different numbers of these entries when they are killed.
			for range 20 {
				f.runRedis("INCR", "{acme}counter")
			}

			f.restartAllWith(currentBinary)
			f.waitForClusterVersion(version.Min)
			f.checkSample()
			f.expectReply("21", "INCR", "{acme}counter")
			f.waitForRecordSums()
			f.restartAllWith(release.BuildBinary(t, release.PreviousCommit))
			f.expectReply("22", "INCR", "{acme}counter")
			f.restartAllWith(currentBinary)
			f.expectOutput(fmt.Sprintf("version %d, which is final", version.Max), "upgrade", "finalize")
			f.expectReply("23", "INCR", "{acme}counter")
			f.waitForRecordSums()
			f.Stop()

			restored := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
			restored.expectOutput("Restored 3 of 3", "restore", backupPath)
			restored.checkSample()
		})
	}
}

func TestNodeThatHasMissedTheFinalizingRolls(t *testing.T) {
	t.Parallel()
	f := startUpgradeFixture(t, release.BuildBinary(t, release.Commits[version.Min-1]))
	f.writeSample()
	f.restartAllWith(release.BuildBinary(t, release.PreviousCommit))
	missing := f.Nodes()[1]
	restart := f.killRegion(missing.Region)
	f.expectOutput("which is final", "upgrade", "finalize", "--skip", missing.Name)
	f.installBinary(processcluster.BuildBinary(t))
	restart()
	f.requireSuccess(f.WaitUntilReady(t.Context()))
	f.client = processcluster.NewRedisClient(t, missing)
	f.checkSample()
}

func TestNodeThatHasMigratedAloneIsRefusedUntilTheOthersFollow(t *testing.T) {
	t.Parallel()
	currentBinary, previousBinary := processcluster.BuildBinary(t), release.BuildBinary(t, release.PreviousCommit)
	f := startUpgradeFixture(t, release.BuildBinary(t, release.Commits[version.Min-1]))
	f.writeSample()
	f.restartAllWith(previousBinary)
	var restarts []func()
	for _, region := range fourRegions {
		restarts = append(restarts, f.killRegion(region))
	}
	f.installBinary(currentBinary)
	restarts[3]()
	testwait.Until(t, "the node has migrated its store", func() bool { return f.NewAdminClient(f.Nodes()[3]).Get(t.Context(), "/healthz", nil) == nil })
	f.installBinary(previousBinary)
	for _, restart := range restarts[:3] {
		restart()
	}
	testwait.Until(t, "the status names the incompatibility", func() bool {
		output, _ := f.runCommand("status", "--json")
		return strings.Contains(output, "version_incompatible")
	})
	f.expectReply("OK", "SET", "{later}key", "value")
	f.waitForClusterVersion(version.Min - 1)

	f.restartAllWith(currentBinary)
	f.waitForClusterVersion(version.Min)
	f.checkSample()
	f.expectReply("value", "GET", "{later}key")
}
