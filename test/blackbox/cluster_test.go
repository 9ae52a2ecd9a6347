package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	commandTimeout = 40 * time.Second
	// restoreTimeout exceeds the 2 minutes for which the link budget stays low after a cap.
	restoreTimeout = 4 * time.Minute
	// recoveryTimeout bounds a wait that must end on any machine once no fault is active.
	recoveryTimeout = 2 * time.Minute
)

var regions = []string{"tokyo", "singapore", "mumbai", "frankfurt", "virginia", "oregon"}

type node struct {
	Name          string `json:"name"`
	Region        string `json:"region"`
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
	PID           int    `json:"pid"`

	peerAddress     string
	idleConnections chan *connection
}

func (n *node) closeIdleConnections() {
	for {
		select {
		case c := <-n.idleConnections:
			c.Close()
		default:
			return
		}
	}
}

// cluster is a running `sunkv dev`.
type cluster struct {
	binary, directory string
	nodes             []*node
}

func startCluster(t *testing.T, binary, directory string, arguments ...string) *cluster {
	c := &cluster{binary: binary, directory: directory}
	output, err := os.Create(filepath.Join(directory, "dev.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	process := exec.Command(binary, append([]string{"dev", "--dir", directory}, arguments...)...)
	process.Stdout, process.Stderr = output, output
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		if err := process.Wait(); err != nil {
			t.Errorf("sunkv dev: %v", err)
		}
	})
	if err := waitUntil(func() (err error) { c.nodes, err = c.readNodes(); return err }); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.nodes {
		n.idleConnections = make(chan *connection, idlePoolLimit)
		t.Cleanup(n.closeIdleConnections)
	}
	return c
}

// waitUntil repeats attempt until it returns nil, or returns its last error after recoveryTimeout.
func waitUntil(attempt func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(300 * time.Millisecond)
	}
}

func (c *cluster) readNodes() ([]*node, error) {
	data, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	if err != nil {
		return nil, err
	}
	var file struct{ Nodes []*node }
	err = json.Unmarshal(data, &file)
	return file.Nodes, err
}

// readPID returns the current process id of the named node, or 0 if it is down.
func (c *cluster) readPID(name string) int {
	nodes, _ := c.readNodes()
	for _, n := range nodes {
		if n.Name == name {
			return n.PID
		}
	}
	return 0
}

func (c *cluster) runCommand(arguments ...string) ([]byte, error) {
	timeout := commandTimeout
	if arguments[0] == "restore" {
		timeout = restoreTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return c.runCommandUntil(ctx, arguments...)
}

func (c *cluster) runCommandUntil(ctx context.Context, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(stderr.String()), "\n")
		lastLine := lines[len(lines)-1]
		return output, fmt.Errorf("sunkv %s: %w: %s", strings.Join(arguments, " "), err, lastLine)
	}
	return output, nil
}

func (c *cluster) runAdminCommand(n *node, arguments ...string) ([]byte, error) {
	return c.runCommand(append(arguments, "--admin", n.AdminAddress)...)
}

// queryAdmin decodes the JSON output of a command into result, whatever the command's exit status.
func (c *cluster) queryAdmin(n *node, result any, arguments ...string) error {
	output, err := c.runAdminCommand(n, append(arguments, "--json")...)
	if len(output) == 0 {
		return err
	}
	return json.Unmarshal(output, result)
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|sunkv: ).*|.*msg="node failed".*ended with exit.*|.*replicas of a shard differ.*`)

// findCrashes returns the log lines of processes that ended by themselves, or found different checksums.
func (c *cluster) findCrashes() (crashes []string) {
	paths, _ := filepath.Glob(filepath.Join(c.directory, "*.log"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		for _, line := range crashPattern.FindAll(data, 3) {
			crashes = append(crashes, fmt.Sprintf("%s: %s", path, line))
		}
	}
	return crashes
}
