package faults

import (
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

// startGuardedFixture starts three nodes with the value "old". The first has page as its VMClock device.
func startGuardedFixture(t *testing.T) (f *fixture, page vmclocktest.Page) {
	page = vmclocktest.CreatePage(t)
	options := devcluster.Options{Regions: processcluster.ThreeRegions, Directory: t.TempDir(), BuildCommandPrefix: func(node devcluster.Node) []string {
		if node.Region != processcluster.ThreeRegions[0] {
			return nil
		}
		return []string{"sh", "-c", `exec "$@" --vmclock-device="$0"`, page.Path}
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

// The snapshot has the data directory and the shared memory, which outlive the process that exits after a restore.
func TestRestoredMachineSnapshotLosesNothing(t *testing.T) {
	t.Parallel()
	f, page := startGuardedFixture(t)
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

func TestDisruptedNodeServesNoRead(t *testing.T) {
	t.Parallel()
	f, page := startGuardedFixture(t)
	for _, offset := range []int64{vmclocktest.DisruptionMarkerOffset, vmclocktest.GenerationOffset} {
		connection := processcluster.NewRedisClient(t, f.nodes[0]).Conn()
		f.require(f.retryUntilSuccess(func() error { return connection.Get(t.Context(), snapshotKey).Err() }))
		page.WriteWord(offset, 1)
		if value, err := connection.Get(t.Context(), snapshotKey).Result(); err == nil {
			t.Fatalf("GET returned %q after a change at offset %d, expected a closed connection", value, offset)
		}
		f.waitForSnapshotValue(f.nodes[0], "old")
		if err := f.cluster.TakeErr(); err == nil || !strings.Contains(err.Error(), "exit status 1") {
			t.Fatalf("the node's failure after a change at offset %d is %v, expected exit status 1", offset, err)
		}
	}
}
