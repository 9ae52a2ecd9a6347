package node_test

import (
	"encoding/json"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// startPipedCluster starts three nodes. The first has a low open-file limit, and logs to a pipe that closeLog closes.
func startPipedCluster(t *testing.T) (first *standaloneNode, command *exec.Cmd, closeLog func() error) {
	t.Parallel()
	command = exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 256 && exec "$0" "$@"`,
		processcluster.BuildBinary(t), "node", "--region", "tokyo", "--data-dir", t.TempDir(), "--log-format", "json",
		"--client-address", "127.0.0.1:0", "--admin-address", "127.0.0.1:0", "--peer-address", "127.0.0.1:0")
	log, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	first = &standaloneNode{}
	for records := json.NewDecoder(log); err == nil && first.Message != "node started"; {
		err = records.Decode(first)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	startStandaloneNode(t, "frankfurt-1", first.PeerAddress)
	startStandaloneNode(t, "virginia-1", first.PeerAddress)
	if _, err := processcluster.RunCommand(t, "init", "--nodes", "3", "--admin", first.AdminAddress); err != nil {
		t.Fatal(err)
	}
	return first, command, log.Close
}

func TestNodeOutlivesHangupAndClosedLog(t *testing.T) {
	node, command, closeLog := startPipedCluster(t)
	_, _ = closeLog(), command.Process.Signal(syscall.SIGHUP)
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: node.ClientAddress}), "key", "value")
	_ = command.Process.Signal(syscall.SIGTERM) // Draining writes to the log.
	if err := command.Wait(); err != nil {
		t.Errorf("the node ended with %v, expected a drain", err)
	}
}

func TestConnectionsLeaveFilesToTheStore(t *testing.T) {
	node, _, _ := startPipedCluster(t)
	client, admin := processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: node.ClientAddress}), adminapi.NewClient(node.AdminAddress)
	isAtLimit := func() bool {
		var stats adminapi.Stats
		err := admin.Get(t.Context(), "/v1/stats", &stats)
		return err == nil && stats.Resources.ClientConnectionCount == stats.Resources.MaxClientConnectionCount
	}
	setUntilAcknowledged(t, client, "key", "value")
	if isAtLimit() {
		t.Fatal("one client has reached the connection limit")
	}
	for _, address := range []string{node.ClientAddress, node.PeerAddress, node.AdminAddress} {
		for range 128 {
			connection, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { connection.Close() })
		}
	}
	testwait.Until(t, "the statistics show the connection limit", isAtLimit)
	// These writes fill several memtables, each of which needs new files.
	value := strings.Repeat("x", 1<<20)
	for range 40 {
		setUntilAcknowledged(t, client, "key", value)
	}
	expectValue(t, client, "key", value)
}
