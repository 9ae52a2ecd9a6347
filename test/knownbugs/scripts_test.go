//go:build knownbugs

// Package knownbugs runs the scripts that show open bugs on real processes. Each is expected to fail.
//
// A script exits with 1 if its bug shows, 0 if not, 3 if the machine is too busy, and 2 if its setup failed, which fails the test.
// Its flag --control leaves the trigger out. NAME.py shows the bug NAME of the journal, and NAME.CASE.py a further case of it.
// Some need root on Linux, and the client libraries that .ci/install installs.
package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/processcluster"
)

const (
	firstPort, portsPerScript = 20000, 200
	scriptTimeout             = 15 * time.Minute
	// cleanupTimeout is how long an interrupted script may take to stop its nodes and unmount their file systems.
	cleanupTimeout = 30 * time.Second
	// busyMachineStatus is the exit status of a script whose setup worked, but which missed its latency target without the trigger.
	busyMachineStatus = 3
)

var (
	parallelCount   = max(runtime.GOMAXPROCS(0)/5, 1)
	runsSlowScripts = flag.Bool("slow", false, "also run the scripts of testdata/slow, for which CI has no time")
)

func TestMain(m *testing.M) {
	processcluster.LimitParallelTests(parallelCount)
	processcluster.Main(m)
}

// runScript returns the exit status of the script at path, and the last line of its output.
func runScript(t *testing.T, path string, port int) (exitStatus int, summary string) {
	sourceDirectory, sourceErr := filepath.Abs("../..")
	// Unlike t.TempDir, this directory cannot fail the test if a script leaves a mount in it.
	directory, directoryErr := os.MkdirTemp("", "sunkv-known-bug-")
	if err := errors.Join(sourceErr, directoryErr); err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", path)
	command.Env = append(os.Environ(), "SUNKV_BINARY="+processcluster.BuildBinary(t), "SUNKV_SOURCE="+sourceDirectory, fmt.Sprint("SUNKV_PORT=", port),
		"TMPDIR="+directory, "PYTHONPATH="+filepath.Join(sourceDirectory, "test/knownbugs/testdata"))
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setsid: true}, cleanupTimeout
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Fatal(err)
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails if the script has left no process.
	text := strings.TrimSpace(string(output))
	if exitStatus = command.ProcessState.ExitCode(); exitStatus == 1 && strings.Contains(text, "Traceback (most recent call last)") {
		exitStatus = 2
	}
	return exitStatus, text[strings.LastIndexByte(text, '\n')+1:]
}

// findJournalEntry returns the path of the entry for bugName, relative to the repository.
func findJournalEntry(t *testing.T, bugName string) string {
	paths, err := fs.Glob(os.DirFS("../.."), "journal/bugs/*/"+bugName+".md")
	if err != nil || len(paths) != 1 {
		t.Fatalf("the bug %s has the journal entries %q, expected one: %v", bugName, paths, err)
	}
	return paths[0]
}

func TestKnownBugs(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.py")
	slowPaths, slowErr := filepath.Glob("testdata/slow/*.py")
	if err := errors.Join(err, slowErr); err != nil {
		t.Fatal(err)
	}
	freePorts := make(chan int, parallelCount)
	for index := range parallelCount {
		freePorts <- firstPort + index*portsPerScript
	}
	for _, path := range slices.Concat(paths, slowPaths) {
		name := strings.TrimSuffix(filepath.Base(path), ".py")
		if name == "harness" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			bugName, _, _ := strings.Cut(name, ".")
			journalPath := findJournalEntry(t, bugName)
			if slices.Contains(slowPaths, path) && !*runsSlowScripts {
				t.Skip("needs -slow")
			}
			t.Parallel()
			port := <-freePorts
			defer func() { freePorts <- port }()
			exitStatus, summary := runScript(t, path, port)
			if exitStatus == busyMachineStatus {
				t.Skipf("the machine is too busy for a verdict: %.500s", summary)
			}
			if exitStatus != 0 && exitStatus != 1 {
				t.Fatalf("the setup failed with exit status %d: %.500s", exitStatus, summary)
			}
			knownbug.ExpectIntermittentFailure(t, journalPath, `^exit status 1: `, func() error {
				if exitStatus == 1 {
					return fmt.Errorf("exit status 1: %.500s", summary)
				}
				return nil
			})
		})
	}
}
