package blackbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// operator runs one `sunkv node` per region, with default settings and no supervisor. The node's directory is its name.
type operator struct {
	*faultInjector
	processes map[*node]*exec.Cmd
	stoppedAt map[*node]time.Duration
	nextPort  int
}

// reservePortBlock returns the first of 199 ports. It binds the port before them until t ends, so that a test in another
// process does not take the port of a node that is down.
func reservePortBlock(t *testing.T) int {
	const basePort, blockSize, blockCount = 3000, 200, 15
	for _, index := range rand.Perm(blockCount) {
		port := basePort + index*blockSize
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { listener.Close() })
			return port + 1
		}
	}
	t.Fatalf("all %d blocks of ports from %d are in use", blockCount, basePort)
	return 0
}

// allocateAddress avoids the ephemeral ports, which a client could take while a node is down.
func (p *operator) allocateAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", p.nextPort)
		p.nextPort++
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) {
			p.requireSuccess(err)
			p.requireSuccess(listener.Close())
			return address
		}
	}
}

func (p *operator) newNode(region string) *node {
	return &node{
		Name: region + "-1", Region: region, ClientAddress: p.allocateAddress(), AdminAddress: p.allocateAddress(), peerAddress: p.allocateAddress(),
		idleConnections: make(chan *connection, idlePoolLimit),
	}
}

func startOperator(t *testing.T, binary string) *operator {
	directory := createOutputDirectory(t)
	r := &run{cluster: &cluster{binary: filepath.Join(directory, "sunkv"), directory: directory}, t: t, start: time.Now()}
	p := &operator{faultInjector: &faultInjector{run: r, random: r.newRandom()}, processes: map[*node]*exec.Cmd{}, stoppedAt: map[*node]time.Duration{}}
	if p.nextPort = *firstPort; p.nextPort == 0 {
		p.nextPort = reservePortBlock(t)
	}
	r.logf("seed %d, time 0 is %s", *seed, r.start.UTC().Format(time.RFC3339Nano))
	p.installBinary(binary)
	for _, region := range regions {
		p.nodes = append(p.nodes, p.newNode(region))
	}
	t.Cleanup(func() { p.stopNodes(syscall.SIGKILL, p.nodes...) })
	p.startNodes(p.nodes...)
	p.requireSuccess(waitUntil(func() error {
		_, err := p.runAdminCommand(p.nodes[0], "init", "--nodes", fmt.Sprint(len(p.nodes)))
		return err
	}))
	p.waitForAllNodes()
	return p
}

func (p *operator) requireSuccess(err error) {
	if err != nil {
		p.t.Helper()
		p.t.Fatal(err)
	}
}

// retryAdminCommand repeats a command through random nodes until it succeeds.
func (p *operator) retryAdminCommand(arguments ...string) {
	p.requireSuccess(waitUntil(func() error { _, err := p.runAdminCommand(choose(p.random, p.nodes), arguments...); return err }))
}

func (p *operator) installBinary(path string) {
	absolutePath, err := filepath.Abs(path)
	p.requireSuccess(errors.Join(err, os.Symlink(absolutePath, p.binary+".new"), os.Rename(p.binary+".new", p.binary)))
}

func (p *operator) resolvePath(name string) string { return filepath.Join(p.directory, name) }

func (p *operator) listNodeArguments(n *node, directoryName string) []string {
	return []string{
		"node", "--name", n.Name, "--region", n.Region, "--data-dir", p.resolvePath(directoryName), "--cache-mib", "64",
		"--client-address", n.ClientAddress, "--admin-address", n.AdminAddress, "--peer-address", n.peerAddress,
		"--join", strings.Join([]string{p.nodes[0].peerAddress, p.nodes[2].peerAddress, p.nodes[min(4, len(p.nodes)-1)].peerAddress}, ","),
	}
}

func (p *operator) startNodes(nodes ...*node) {
	for _, n := range nodes {
		output, err := os.OpenFile(p.resolvePath(n.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		p.requireSuccess(err)
		process := exec.Command(p.binary, p.listNodeArguments(n, n.Name)...)
		process.Stdout, process.Stderr = output, output
		p.requireSuccess(errors.Join(process.Start(), output.Close()))
		p.processes[n] = process
		p.history.addFault(faultInterval{Action: "kill", Target: n.Name, Start: p.stoppedAt[n], End: p.now()})
	}
}

func (p *operator) stopNodes(signal syscall.Signal, nodes ...*node) {
	var stopping []*exec.Cmd
	for _, n := range nodes {
		if process := p.processes[n]; process != nil {
			p.stoppedAt[n], stopping = p.now(), append(stopping, process)
			p.requireSuccess(process.Process.Signal(signal))
			delete(p.processes, n)
			defer n.closeIdleConnections()
		}
	}
	for _, process := range stopping {
		_ = process.Wait() // findCrashes reports an exit that the signal did not cause.
	}
}

func (p *operator) runWhilePaused(n *node, action func()) {
	start := p.now()
	p.requireSuccess(p.processes[n].Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(p.processes[n].Process.Pid, nil, syscall.WUNTRACED, nil)
	p.requireSuccess(err)
	action()
	p.requireSuccess(p.processes[n].Process.Signal(syscall.SIGCONT))
	p.history.addFault(faultInterval{Action: "pause", Target: n.Name, Start: start, End: p.now()})
}

// takeSnapshot returns the name of a copy of the running node's directory.
func (p *operator) takeSnapshot(n *node) string {
	name := "snapshot" + p.newToken()
	p.runWhilePaused(n, func() { p.requireSuccess(os.CopyFS(p.resolvePath(name), os.DirFS(p.resolvePath(n.Name)))) })
	return name
}

// restartOn exchanges the node's directory with the named one.
func (p *operator) restartOn(n *node, directoryName string) {
	signal := choose(p.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM})
	p.logf("%s is %v, and exchanges its directory with %s", n.Name, signal, directoryName)
	p.stopNodes(signal, n)
	own, other, temporary := p.resolvePath(n.Name), p.resolvePath(directoryName), p.resolvePath("exchanged")
	p.requireSuccess(errors.Join(os.Rename(own, temporary), os.Rename(other, own), os.Rename(temporary, other)))
	p.startNodes(n)
}

// expectRefusal requires exit status 1.
func (p *operator) expectRefusal(arguments ...string) {
	output, err := p.runCommand(arguments...)
	var exitErr *exec.ExitError
	if !errors.As(err, &exitErr) || exitErr.ExitCode() != 1 {
		p.t.Errorf("sunkv %v returned %v and %q, expected exit status 1", arguments, err, output)
	}
	p.logf("%v", err)
}

func (p *operator) waitForAllNodes() {
	for _, n := range p.nodes {
		p.waitForReadiness(n)
		if p.t.Failed() {
			return
		}
	}
	p.waitForRepair()
}
