package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	startTimeout = 30 * time.Second
	// clockTick is the unit of CPU time in /proc.
	clockTick = 10 * time.Millisecond
)

// processGroup holds the servers of one store, and their data.
type processGroup struct {
	directory string
	commands  []*exec.Cmd
	closers   []io.Closer
}

func newProcessGroup() (*processGroup, error) {
	directory, err := os.MkdirTemp("", "peers")
	return &processGroup{directory: directory}, err
}

func formatAddress(server, offset int) string {
	return net.JoinHostPort("127.0.0.1", formatPort(server, offset))
}

func formatPort(server, offset int) string { return strconv.Itoa(*basePort + 10*server + offset) }

func (g *processGroup) formatPath(name string) string { return filepath.Join(g.directory, name) }

// start runs a server on its own cores, and waits until it listens on its first port.
func (g *processGroup) start(environment []string, arguments ...string) error {
	server := len(g.commands)
	core := *firstCore + server**coresPerServer
	command := exec.Command("taskset", append([]string{"-c", fmt.Sprintf("%d-%d", core, core+*coresPerServer-1)}, arguments...)...)
	logPath := g.formatPath(fmt.Sprintf("%d.log", server))
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	g.commands = append(g.commands, command)
	err = retry(func() error {
		probe, err := net.Dial("tcp", formatAddress(server, 0))
		if err == nil {
			probe.Close()
		}
		return err
	})
	if err != nil {
		output, _ := os.ReadFile(logPath)
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

func retry(attempt func() error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(50 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// readCPUTimes returns the user and system time of each server.
func (g *processGroup) readCPUTimes() ([]time.Duration, error) {
	times := make([]time.Duration, len(g.commands))
	for server, command := range g.commands {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", command.Process.Pid))
		if err != nil {
			return nil, err
		}
		// utime and stime are the 12th and 13th fields after the command name.
		for _, field := range strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))[11:13] {
			tickCount, err := strconv.Atoi(field)
			if err != nil {
				return nil, err
			}
			times[server] += time.Duration(tickCount) * clockTick
		}
	}
	return times, nil
}

func (g *processGroup) stop() error {
	for _, closer := range g.closers {
		closer.Close()
	}
	for _, command := range g.commands {
		// Both fail only because the process has ended or was killed.
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	return os.RemoveAll(g.directory)
}
