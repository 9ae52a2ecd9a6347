package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/vmclocktest"
	"sunkv/internal/tools/devcluster"
)

const snapshotKey = "{snapshot}key"

// These shell commands run a node with the file $0 as its VMClock device. The second replaces /dev in a mount namespace, which needs root.
const (
	runWithNamedDevice   = `exec "$@" --vmclock-device="$0"`
	runWithDefaultDevice = `exec unshare --mount sh -ec 'mount --mkdir -t tmpfs tmpfs "$0.dev"; mount --mkdir --bind /dev/shm "$0.dev/shm"
		ln -s "$0" "$0.dev/vmclock0"; mount --rbind "$0.dev" /dev; exec "$@" --vmclock-device=auto' "$0" "$@"`
)

// startGuardedFixture starts three nodes with the value "old". The first has page as its VMClock device, by shellCommand.
func startGuardedFixture(t *testing.T, shellCommand string) (f *fixture, page vmclocktest.Page) {
	if shellCommand == runWithDefaultDevice && !*canMount {
		t.Skip("needs -mount")
	}
	page = vmclocktest.CreatePage(t)
	options := devcluster.Options{Regions: processcluster.ThreeRegions, Directory: t.TempDir(), BuildCommandPrefix: func(node devcluster.Node) []string {
		if node.Region != processcluster.ThreeRegions[0] {
			return nil
		}
		return []string{"sh", "-c", shellCommand, page.Path}
	}}
	f = &fixture{T: t, cluster: processcluster.StartCluster(t, options), directory: options.Directory}
	f.nodes = f.cluster.Nodes()
	f.writeSnapshotKey(f.nodes[0], "old")
	for _, node := range f.nodes {
		f.waitForSnapshotValue(node, "old")
	}
	return f, page
}

func (f *fixture) writeSnapshotKey(node devcluster.Node, value string) {
	f.Helper()
	client := processcluster.NewRedisClient(f.T, node)
	f.require(f.retryUntilSuccess(func() error { return client.Set(f.Context(), snapshotKey, value, 0).Err() }))
}

// waitForSnapshotValue fails unless the first successful read at node returns expected.
func (f *fixture) waitForSnapshotValue(node devcluster.Node, expected string) {
	f.Helper()
	client := processcluster.NewRedisClient(f.T, node)
	f.require(f.retryUntilSuccess(func() error {
		value, err := client.Get(f.Context(), snapshotKey).Result()
		if err == nil && value != expected {
			f.Fatalf("GET at %s returned %q, expected %q", node.Name, value, expected)
		}
		return err
	}))
}

// findSequenceRecordPath returns the file in which node keeps its write sequence.
func (f *fixture) findSequenceRecordPath(node devcluster.Node) string {
	var status adminapi.Status
	f.require(f.retryUntilSuccess(func() error { return f.callAdmin(node, "/v1/status", &status) }))
	id := status.Nodes[slices.IndexFunc(status.Nodes, func(listed adminapi.NodeStatus) bool { return listed.Name == node.Name })].ID
	paths, _ := filepath.Glob(fmt.Sprintf("/dev/shm/sunkv-%d/%016x*", os.Getuid(), uint64(id)))
	if len(paths) != 1 {
		f.Fatalf("node %s has the sequence records %q, expected one", node.Name, paths)
	}
	return paths[0]
}

func TestRestoredMachineSnapshotLosesNothing(t *testing.T) {
	restoreMachineSnapshot(t, runWithNamedDevice)
}

func TestDefaultDeviceDetectsARestoredSnapshot(t *testing.T) {
	restoreMachineSnapshot(t, runWithDefaultDevice)
}

// restoreMachineSnapshot restores the data directory and the shared memory, which outlive the process that exits after a restore.
func restoreMachineSnapshot(t *testing.T, shellCommand string) {
	t.Parallel()
	f, page := startGuardedFixture(t, shellCommand)
	restored, intact, lagging := f.nodes[0], f.nodes[1], f.nodes[2]
	recordPath, dataDirectory, snapshotDirectory := f.findSequenceRecordPath(restored), filepath.Join(f.directory, restored.Name), t.TempDir()
	killNode := func(node devcluster.Node) (restart func()) {
		restart, err := f.cluster.InjectFault(devcluster.Fault{Action: "kill", Target: node.Name})
		f.require(err)
		return restart
	}
	reconnectLagging, err := f.cluster.InjectFault(devcluster.Fault{Action: "partition", Target: lagging.Region})
	f.require(err)
	restartRestored := killNode(restored)
	record, err := os.ReadFile(recordPath)
	f.require(err)
	f.require(os.CopyFS(snapshotDirectory, os.DirFS(dataDirectory)))
	restartRestored()
	f.writeSnapshotKey(intact, "new")

	restartIntact, restartRestored := killNode(intact), killNode(restored)
	f.require(os.RemoveAll(dataDirectory))
	f.require(os.CopyFS(dataDirectory, os.DirFS(snapshotDirectory)))
	f.require(os.WriteFile(recordPath, record, 0o600))
	page.WriteWord(vmclocktest.GenerationOffset, 1)
	restartRestored()
	reconnectLagging()
	client := processcluster.NewRedisClient(t, restored)
	for end := time.Now().Add(2 * bounds.MaxOutage); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if value, err := client.Get(t.Context(), snapshotKey).Result(); err == nil {
			t.Fatalf("GET returned %q while the only disk with the last write is down, expected an error", value)
		}
	}
	restartIntact()
	f.waitForSnapshotValue(restored, "new")
}

// readAcrossChange returns the error of a read on a connection that was opened before the word at offset changed.
func (f *fixture) readAcrossChange(page vmclocktest.Page, offset int64) error {
	connection := processcluster.NewRedisClient(f.T, f.nodes[0]).Conn()
	f.require(f.retryUntilSuccess(func() error { return connection.Get(f.Context(), snapshotKey).Err() }))
	page.WriteWord(offset, 1)
	return connection.Get(f.Context(), snapshotKey).Err()
}

// expectExitAfterChange requires the first node to exit without serving another read, and to serve again after its restart.
func (f *fixture) expectExitAfterChange(page vmclocktest.Page, offset int64) {
	if f.readAcrossChange(page, offset) == nil {
		f.Fatalf("GET succeeded after a change at offset %d, expected a closed connection", offset)
	}
	f.waitForSnapshotValue(f.nodes[0], "old")
	if err := f.cluster.TakeErr(); err == nil || !strings.Contains(err.Error(), "exit status 1") {
		f.Fatalf("the node's failure after a change at offset %d is %v, expected exit status 1", offset, err)
	}
}

func TestDisruptedNodeServesNoRead(t *testing.T) {
	t.Parallel()
	f, page := startGuardedFixture(t, runWithNamedDevice)
	f.expectExitAfterChange(page, vmclocktest.DisruptionMarkerOffset)
	f.expectExitAfterChange(page, vmclocktest.GenerationOffset)
}

func TestDefaultDeviceStopsANodeOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	f, page := startGuardedFixture(t, runWithDefaultDevice)
	if err := errors.Join(f.readAcrossChange(page, vmclocktest.DisruptionMarkerOffset), f.cluster.TakeErr()); err != nil {
		t.Fatalf("the node failed after a migration: %v", err)
	}
	f.expectExitAfterChange(page, vmclocktest.GenerationOffset)
}
