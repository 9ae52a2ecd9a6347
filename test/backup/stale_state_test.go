package backup

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

func TestBackupAfterARollbackOfAllDisksRestores(t *testing.T) {
	t.Parallel()
	directory, location, data := t.TempDir(), "file://"+t.TempDir(), dataset{}
	f := startFixture(t, devcluster.Options{Directory: directory})
	f.writeKeys(data, "acme", 100, 1, 100)
	rollBack := f.snapshotAllDisks(directory)
	f.writeKeys(dataset{}, "acme", 100, 1, 100)
	f.runJob("backup", location)
	rollBack()
	// The shard passes the index of the discarded state.
	for range 30 {
		f.writeKeys(data, "acme", 1, 1, 100)
	}
	f.runJob("backup", location, "--keep", "1")
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", location)
	f.expectData(data)
}

func TestTaskOfAFailedCoordinatorDoesNotCompleteACanceledReplacement(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	coordinator, _ := f.findCoordinator()
	nodes := slices.DeleteFunc(f.Nodes(), func(node devcluster.Node) bool { return node.Name == coordinator.Name })
	f.client = processcluster.NewRedisClient(t, nodes[0])
	f.writeKeys(dataset{}, "acme", 3000, 1, 1000)
	f.runJob("backup", location)
	f.writeKeys(data, "acme", 1, 1, 10)
	restore := []string{"restore", location, "--shard", "acme", "--replace", "--yes"}
	f.runJob(append(restore, "--no-wait", "--max-rate", "0.4")...)
	time.Sleep(2 * time.Second) // The verification has begun, and takes 5 s.
	if _, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: coordinator.Name}); err != nil {
		t.Fatal(err)
	}
	if output, err := processcluster.RunCommand(t, append(restore, "--cancel", "--admin", nodes[0].AdminAddress)...); err != nil {
		t.Fatalf("the cancellation = %q, %v", output, err)
	}
	time.Sleep(15 * time.Second) // A task that continues would switch the shard within this time.
	f.expectData(data)
}
