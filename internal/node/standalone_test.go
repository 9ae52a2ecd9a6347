package node_test

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// standaloneNode is a process of `sunkv node` on free ports. Its addresses come from its first log record.
type standaloneNode struct {
	Message       string `json:"msg"`
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
	PeerAddress   string `json:"peer_address"`
	dataDirectory string
	logPath       string
	exitErrors    chan error
	process       *os.Process
}

func startStandaloneNode(t *testing.T, name string, joinAddresses ...string) *standaloneNode {
	t.Helper()
	return startNodeInDirectory(t, t.TempDir(), "unlimited", name, joinAddresses...)
}

// startNodeInDirectory passes blockLimit to `ulimit -f`.
func startNodeInDirectory(t *testing.T, dataDirectory, blockLimit, name string, joinAddresses ...string) *standaloneNode {
	t.Helper()
	return startNodeAtAddress(t, "127.0.0.1:0", dataDirectory, blockLimit, name, joinAddresses...)
}

func startNodeAtAddress(t *testing.T, peerAddress, dataDirectory, blockLimit, name string, joinAddresses ...string) *standaloneNode {
	t.Helper()
	node := &standaloneNode{dataDirectory: dataDirectory, logPath: filepath.Join(t.TempDir(), "log"), exitErrors: make(chan error, 1)}
	logFile, err := os.Create(node.logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	region, _, _ := strings.Cut(name, "-")
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -f "$0" && exec "$@"`, blockLimit,
		processcluster.BuildBinary(t), "node", "--name", name, "--region", region,
		"--data-dir", node.dataDirectory, "--join", strings.Join(joinAddresses, ","), "--log-format", "json",
		"--client-address", "127.0.0.1:0", "--admin-address", "127.0.0.1:0", "--peer-address", peerAddress)
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	node.process = command.Process
	go func() { node.exitErrors <- command.Wait(); close(node.exitErrors) }()
	t.Cleanup(func() {
		_ = testwait.Receive(t, node.exitErrors) // The end of the test kills the process.
		if log, _ := os.ReadFile(node.logPath); t.Failed() {
			t.Logf("log of %s:\n%s", name, log)
		}
	})
	testwait.Until(t, name+" has logged its addresses", func() bool {
		log, _ := os.ReadFile(node.logPath)
		for line := range strings.Lines(string(log)) {
			if json.Unmarshal([]byte(line), node) == nil && node.Message == "node started" {
				return true
			}
		}
		return false
	})
	return node
}

func (n *standaloneNode) isReady(t *testing.T) bool {
	return adminapi.NewClient(n.AdminAddress).Get(t.Context(), "/readyz", nil) == nil
}

func occupyAddress(t *testing.T, address string) {
	if listener, err := net.Listen("tcp", address); err == nil { // Otherwise something else occupies it.
		t.Cleanup(func() { listener.Close() })
	}
}

func expectFailure(t *testing.T, expectedError string, arguments ...string) {
	t.Helper()
	if _, err := processcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Errorf("error is %v, expected one with %q", err, expectedError)
	}
}

func TestInitJoinAndRemove(t *testing.T) {
	t.Parallel()
	tokyo := startStandaloneNode(t, "tokyo-1")
	expectFailure(t, "regions", "init", "--timeout", "2s", "--admin", tokyo.AdminAddress)
	frankfurt := startStandaloneNode(t, "frankfurt-1", tokyo.PeerAddress)
	virginia := startStandaloneNode(t, "virginia-1", tokyo.PeerAddress, frankfurt.PeerAddress)
	if tokyo.isReady(t) {
		t.Error("a node is ready before init")
	}
	for range 2 {
		if _, err := processcluster.RunCommand(t, "init", "--admin", virginia.AdminAddress); err != nil {
			t.Fatal(err)
		}
	}
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: tokyo.ClientAddress}), "{acme}key", "value")
	expectFailure(t, "another process", "node", "--region", "tokyo", "--data-dir", tokyo.dataDirectory,
		"--client-address", "127.0.0.1:0", "--admin-address", "127.0.0.1:0", "--peer-address", "127.0.0.1:0")

	replacement := startStandaloneNode(t, "tokyo-2", virginia.PeerAddress)
	testwait.Until(t, "the new node is ready", func() bool { return replacement.isReady(t) })
	expectFailure(t, "oslo-1", "node", "remove", "oslo-1", "--admin", virginia.AdminAddress)
	if _, err := processcluster.RunCommand(t, "node", "remove", "tokyo-1", "--admin", virginia.AdminAddress); err != nil {
		t.Fatal(err)
	}
	if err := testwait.Receive(t, tokyo.exitErrors); err != nil {
		t.Errorf("the removed node exited with %v", err)
	}
	expectValue(t, processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: replacement.ClientAddress}), "{acme}key", "value")
}

func TestNodeThatCannotWriteExitsAndOthersServe(t *testing.T) {
	t.Parallel()
	tokyo := startStandaloneNode(t, "tokyo-1")
	startStandaloneNode(t, "frankfurt-1", tokyo.PeerAddress)
	virginia := startNodeInDirectory(t, t.TempDir(), "2048", "virginia-1", tokyo.PeerAddress)
	if _, err := processcluster.RunCommand(t, "init", "--nodes", "3", "--admin", tokyo.AdminAddress); err != nil {
		t.Fatal(err)
	}
	client, value := processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: tokyo.ClientAddress}), strings.Repeat("x", 200_000)
	testwait.Until(t, "virginia-1 has exited", func() bool {
		setUntilAcknowledged(t, client, "{acme}key", value)
		return len(virginia.exitErrors) > 0
	})
	log, _ := os.ReadFile(virginia.logPath)
	if err := <-virginia.exitErrors; err == nil || !strings.Contains(string(log), "has free space") || strings.Contains(string(log), "goroutine ") {
		t.Errorf("virginia-1 exited with %v: expected a failure with advice and no stack trace", err)
	}
	setUntilAcknowledged(t, client, "{acme}key", "after the failure")
	expectValue(t, client, "{acme}key", "after the failure")
}

func TestCloneOfARunningNodeExits(t *testing.T) {
	t.Parallel()
	tokyo := startStandaloneNode(t, "tokyo-1")
	startStandaloneNode(t, "frankfurt-1", tokyo.PeerAddress)
	original := startStandaloneNode(t, "virginia-1", tokyo.PeerAddress)
	if _, err := processcluster.RunCommand(t, "init", "--nodes", "3", "--admin", tokyo.AdminAddress); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the original is ready", func() bool { return original.isReady(t) })
	cloneDirectory := t.TempDir()
	if err := errors.Join(
		original.process.Signal(syscall.SIGSTOP), os.CopyFS(cloneDirectory, os.DirFS(original.dataDirectory)), original.process.Signal(syscall.SIGCONT),
	); err != nil {
		t.Fatal(err)
	}
	clone := startNodeInDirectory(t, cloneDirectory, "unlimited", "virginia-1", tokyo.PeerAddress)
	err := testwait.Receive(t, clone.exitErrors)
	if log, _ := os.ReadFile(clone.logPath); err == nil || !strings.Contains(string(log), "start this one on an empty") {
		t.Errorf("the clone exited with %v, expected a failure with advice", err)
	}
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, devcluster.Node{ClientAddress: original.ClientAddress}), "{acme}key", "value")
	var list adminapi.NodeList
	if err := adminapi.NewClient(tokyo.AdminAddress).Get(t.Context(), "/v1/nodes", &list); err != nil || len(list.Nodes) != 3 || list.Nodes[2].ClientAddress != original.ClientAddress {
		t.Errorf("the members are %+v, %v: expected the original among them", list.Nodes, err)
	}
	if log, _ := os.ReadFile(original.logPath); strings.Contains(string(log), "new node id") {
		t.Error("the original gave up its node id")
	}
}
