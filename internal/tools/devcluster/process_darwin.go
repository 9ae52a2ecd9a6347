package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from a node. When its parent dies, a running node exits at the
// end of its standard input, and a stopped node gets SIGHUP as a member of an orphaned process group.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
