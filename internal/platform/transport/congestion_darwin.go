package transport

import "syscall"

// selectCongestionControl does nothing, because macOS uses CUBIC by default.
func selectCongestionControl(_, _ string, _ syscall.RawConn) error { return nil }
