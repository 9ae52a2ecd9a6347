package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
)

// startClusterWithLostJoinNodes forms a cluster, and kills the nodes at all join addresses. It returns the only other
// member, and a function that starts nodes on empty directories at those addresses.
func startClusterWithLostJoinNodes(t *testing.T) (survivor *standaloneNode, startEmptyNodes func() []*standaloneNode) {
	names := []string{"tokyo-1", "frankfurt-1", "virginia-1"}
	basePort, addresses := processcluster.ReservePorts(t, len(names)), make([]string, len(names))
	for index := range names {
		addresses[index] = fmt.Sprint("127.0.0.1:", basePort+index)
	}
	startEmptyNodes = func() (nodes []*standaloneNode) {
		for index, name := range names {
			nodes = append(nodes, startNodeAtAddress(t, addresses[index], t.TempDir(), "unlimited", name, addresses...))
		}
		return nodes
	}
	nodes, survivor := startEmptyNodes(), startStandaloneNode(t, "tokyo-2", addresses...)
	if _, err := processcluster.RunCommand(t, "init", "--nodes", "4", "--admin", nodes[0].AdminAddress); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "tokyo-2 is ready", func() bool { return survivor.isReady(t) })
	killNodes(t, nodes...)
	return survivor, startEmptyNodes
}

func killNodes(t *testing.T, nodes ...*standaloneNode) {
	for _, node := range nodes {
		if err := node.process.Kill(); err != nil {
			t.Fatal(err)
		}
		_ = testwait.Receive(t, node.exitErrors) // The error is the signal.
	}
}

// All nodes at join addresses start on empty directories, and init runs at once.
func TestInitFormsNoSecondCluster(t *testing.T) {
	t.Parallel()
	survivor, startEmptyNodes := startClusterWithLostJoinNodes(t)
	_, err := processcluster.RunCommand(t, "init", "--admin", startEmptyNodes()[0].AdminAddress)
	if err == nil || !strings.Contains(err.Error(), survivor.PeerAddress) {
		t.Fatalf("init returned %v, expected an error that names %s", err, survivor.PeerAddress)
	}
}

func TestInitFormsNoSecondClusterWhileNoMemberRuns(t *testing.T) {
	t.Parallel()
	survivor, startEmptyNodes := startClusterWithLostJoinNodes(t)
	killNodes(t, survivor)
	knownbug.ExpectFailure(t, "journal/bugs/operations/repeated_init_forms_second_cluster.md", `^init formed a second cluster`, func() error {
		if _, err := processcluster.RunCommand(t, "init", "--nodes", "3", "--admin", startEmptyNodes()[0].AdminAddress); err != nil {
			return err
		}
		return errors.New("init formed a second cluster, expected an error")
	})
}
