package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from a node, and kills it, even if stopped, when its parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
