package mono

// CoalesceTimers does nothing, because macOS coalesces timers by default.
func CoalesceTimers() {}
