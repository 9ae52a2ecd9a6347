package devcluster

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	crashRestartDelay = time.Second
	logTailBytes      = 256 << 10
)

var exitCausePattern = regexp.MustCompile(`^(sunkv|panic|fatal error): |node stopped`)

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// stdin carries clock faults. The node exits when it is closed, so also when this process dies.
	stdin  io.Writer
	exited chan struct{}
}

// supervisor keeps one node's process in the state that the active faults call for.
type supervisor struct {
	node          Node
	commandLine   []string
	dataDirectory string
	logPath       string
	// onChange is called after the process id changed, and onCrash after an unexpected exit.
	onChange func()
	onCrash  func(error)
	pid      atomic.Int64

	mutex   sync.Mutex
	process *process // nil while the node is down
	// killCount and pauseCount count the active faults that keep the node down or stopped.
	killCount, pauseCount int
	hasStarted            bool
	clockFault            mono.ClockFault
}

// kill ends the process with SIGKILL, and keeps the node down until the matching call of restart.
func (s *supervisor) kill() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.killCount++
	if s.process != nil {
		s.sendSignal(syscall.SIGKILL)
		<-s.process.exited
		s.setProcess(nil)
	}
}

func (s *supervisor) restart() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.killCount--
	s.startIfDue()
}

// pause sends SIGSTOP, and keeps the node stopped until the matching call of resume.
func (s *supervisor) pause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pauseCount++
	s.sendSignal(syscall.SIGSTOP)
}

func (s *supervisor) resume() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pauseCount--; s.pauseCount == 0 {
		s.sendSignal(syscall.SIGCONT)
	}
}

// terminate sends SIGTERM and waits for the exit. The node stays down until the matching call of restart.
func (s *supervisor) terminate(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.killCount++
	if s.process == nil {
		return nil
	}
	defer s.setProcess(nil)
	s.sendSignal(syscall.SIGTERM)
	select {
	case <-s.process.exited:
	case <-time.After(timeout):
		s.sendSignal(syscall.SIGKILL)
		<-s.process.exited
	}
	return s.describeExit(s.process)
}

// hasExitedCleanly reports that the node is down although nothing keeps it down, as after its removal.
func (s *supervisor) hasExitedCleanly() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.process == nil && s.killCount == 0 && s.hasStarted
}

// changeClock applies change to the node's clock fault, which also holds for later runs.
func (s *supervisor) changeClock(change func(*mono.ClockFault)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.clockFault)
	s.sendClockFault()
}

func (s *supervisor) sendClockFault() {
	if s.process != nil {
		_ = json.NewEncoder(s.process.stdin).Encode(s.clockFault) // It fails only if the process has exited.
	}
}

func (s *supervisor) sendSignal(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.command.Process.Signal(signal) // It fails only if the process has exited.
	}
}

func (s *supervisor) setProcess(current *process) {
	s.process = current
	s.pid.Store(0)
	if current != nil {
		s.pid.Store(int64(current.command.Process.Pid))
	}
	s.onChange()
}

func (s *supervisor) startIfDue() {
	if s.process != nil || s.killCount > 0 {
		return
	}
	started, err := startProcess(s.commandLine, s.logPath)
	if s.hasStarted = err == nil; err != nil {
		s.onCrash(fmt.Errorf("start node %s: %w", s.node.Name, err))
		return
	}
	s.setProcess(started)
	s.sendClockFault()
	if s.pauseCount > 0 {
		s.sendSignal(syscall.SIGSTOP)
	}
	go s.restartAfterCrash(started)
}

// restartAfterCrash waits for the exit of watched. It restarts the node if that was a failure that no fault caused.
func (s *supervisor) restartAfterCrash(watched *process) {
	<-watched.exited
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != watched {
		return
	}
	s.setProcess(nil)
	if err := s.describeExit(watched); err != nil {
		s.onCrash(err)
		s.killCount++
		time.AfterFunc(crashRestartDelay, s.restart)
	}
}

// describeExit returns nil after exit status 0, and otherwise an error with the cause from the node's log.
func (s *supervisor) describeExit(exited *process) error {
	if exited.command.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("node %s ended with %v (see %s)%s", s.node.Name, exited.command.ProcessState, s.logPath, readExitCause(s.logPath))
}

// readExitCause returns ": " and the last run's error or panic message, or "" if the end of the log has none.
func readExitCause(logPath string) (cause string) {
	file, err := os.Open(logPath)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	for line := range strings.Lines(string(tail)) {
		if exitCausePattern.MatchString(line) {
			cause = ": " + strings.TrimSpace(line)
		} else if strings.Contains(line, "node started") {
			cause = ""
		}
	}
	return cause
}

func startProcess(commandLine []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	started := &process{command: exec.Command(commandLine[0], commandLine[1:]...), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = logFile, logFile
	started.command.SysProcAttr = newProcessAttributes()
	if started.stdin, err = started.command.StdinPipe(); err != nil {
		return nil, err
	}
	startErrors := make(chan error)
	go func() {
		// Linux sends the parent death signal when the starting thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(started.exited)
		startErrors <- started.command.Start()
		_ = started.command.Wait() // ProcessState holds the result.
	}()
	return started, <-startErrors
}
