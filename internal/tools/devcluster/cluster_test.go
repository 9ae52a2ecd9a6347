package devcluster_test

import (
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

func injectFault(t *testing.T, cluster *devcluster.Cluster, fault devcluster.Fault) (undo func()) {
	t.Helper()
	undo, err := cluster.InjectFault(fault)
	if err != nil {
		t.Fatal(err)
	}
	return undo
}

// waitForNodeStatus waits until the first node's view of the member called name satisfies isExpected.
func waitForNodeStatus(t *testing.T, cluster *devcluster.Cluster, name, description string, isExpected func(adminapi.NodeStatus) bool) (found adminapi.NodeStatus) {
	t.Helper()
	testwait.Until(t, name+" "+description, func() bool {
		var list adminapi.NodeList
		err := cluster.NewAdminClient(cluster.Nodes()[0]).Get(t.Context(), "/v1/nodes", &list)
		return err == nil && slices.ContainsFunc(list.Nodes, func(node adminapi.NodeStatus) bool {
			found = node
			return node.Name == name && isExpected(node)
		})
	})
	return found
}

func isServing(node adminapi.NodeStatus) bool {
	return node.Report != nil && node.Report.NotReadyReason == ""
}

func TestOutageStartsAndEnds(t *testing.T) {
	t.Parallel()
	for action, target := range map[string]string{"kill": "virginia", "pause": "virginia-1", "partition": "virginia"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
			pid := cluster.Nodes()[2].PID
			undo := injectFault(t, cluster, devcluster.Fault{Action: action, Target: target})
			waitForNodeStatus(t, cluster, "virginia-1", "is silent", func(node adminapi.NodeStatus) bool { return node.Report == nil })
			undo()
			waitForNodeStatus(t, cluster, "virginia-1", "serves again", isServing)
			if hasRestarted := cluster.Nodes()[2].PID != pid; hasRestarted != (action == "kill") {
				t.Errorf("the process id went from %d to %d", pid, cluster.Nodes()[2].PID)
			}
		})
	}
}

func TestDiskFaultGivesNewIdentity(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"wipe", "rollback"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
			before := waitForNodeStatus(t, cluster, "virginia-1", "serves", isServing)
			undo := injectFault(t, cluster, devcluster.Fault{Action: action, Target: "virginia-1"})
			if action == "rollback" { // virginia leads this shard, so its peers see writes that the copy lacks.
				client := processcluster.NewRedisClient(t, cluster.Nodes()[2])
				testwait.Until(t, "a write succeeds", func() bool { return client.Set(t.Context(), "{a}key", "value", 0).Err() == nil })
			}
			undo()
			waitForNodeStatus(t, cluster, "virginia-1", "serves under a new id", func(node adminapi.NodeStatus) bool {
				return node.ID != before.ID && isServing(node)
			})
		})
	}
}

func TestRestartAfterNodeRemoval(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Directory: t.TempDir(), Regions: processcluster.ThreeRegions, NodesPerRegion: 2}
	cluster := processcluster.StartCluster(t, options)
	if _, err := processcluster.RunCommand(t, "node", "remove", "tokyo-1", "--admin", cluster.Nodes()[0].AdminAddress); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the removed node has exited", func() bool { return cluster.Nodes()[0].PID == 0 })
	cluster.Stop()
	restarted := processcluster.StartCluster(t, options)
	testwait.Until(t, "the removed node has exited again", func() bool { return restarted.Nodes()[0].PID == 0 })
}

func TestClockStepSurvivesRestart(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	injectFault(t, cluster, devcluster.Fault{Action: "clock_step", Target: "virginia", Value: -3600})
	if err := cluster.StartFault(devcluster.Fault{Action: "kill", Target: "virginia", Duration: time.Millisecond}); err != nil {
		t.Fatal(err)
	}
	waitForNodeStatus(t, cluster, "virginia-1", "is an hour behind", func(node adminapi.NodeStatus) bool {
		return node.Report != nil && math.Abs(node.Report.ClockOffsetSeconds+3600) < 60
	})
	for expected, fault := range map[string]devcluster.Fault{
		`"explode"`:       {Action: "explode", Target: "tokyo"},
		`"tokyo-2"`:       {Action: "kill", Target: "tokyo-2"},
		"expected a node": {Action: "wipe", Target: "tokyo"},
		"value is 0":      {Action: "cap", Target: "tokyo/virginia"},
		"0.95 to 1.05":    {Action: "clock_rate", Target: "tokyo", Value: 2},
		"duration is 0s":  {Action: "rollback", Target: "tokyo-1"},
	} {
		if err := cluster.StartFault(fault); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gave %v, expected an error with %s", fault, err, expected)
		}
	}
}

func TestDevCommandPublishesNodesAndLeavesNoneBehind(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), processcluster.BuildBinary(t), "dev", "--dir", directory, "--port", "0", "--no-latency")
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	var manifest devcluster.Manifest
	readManifest := func() (err error) { manifest, err = devcluster.ReadManifest(directory); return err }
	testwait.Until(t, "cluster.json exists", func() bool { return readManifest() == nil })
	if _, err := processcluster.RunCommand(t, "dev", "--dir", directory, "--port", "0"); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second cluster on the directory gave %v", err)
	}
	for _, fault := range [][2]string{{"kill", "tokyo"}, {"pause", "oregon"}} {
		if _, err := processcluster.RunCommand(t, "dev", "fault", "--dir", directory, fault[0], fault[1]); err != nil {
			t.Fatal(err)
		}
	}
	crashedPID := manifest.Nodes[1].PID
	if err := syscall.Kill(crashedPID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "cluster.json shows the killed node and the restarted one", func() bool {
		return readManifest() == nil && manifest.Nodes[0].PID == 0 && manifest.Nodes[1].PID != 0 && manifest.Nodes[1].PID != crashedPID
	})

	_ = command.Process.Kill()
	_ = command.Wait()
	for _, node := range manifest.Nodes {
		testwait.Until(t, node.Name+" has released its port", func() bool {
			listener, err := net.Listen("tcp", node.AdminAddress)
			return err == nil && listener.Close() == nil
		})
	}
}
