package systemloop

// Dispatch posts a priority event, but the calling goroutine runs it and its deferred callbacks if the loop is waiting.
// That saves the wake-up of a second thread, which costs more than a small message does. The caller must hold no lock
// that a callback can take.
func (l *Loop) Dispatch(callback func()) {
	if !l.TryRun(callback) {
		l.postPriority(callback)
	}
}

// TryRun is Dispatch, except that it drops callback and returns false unless the loop is waiting.
func (l *Loop) TryRun(callback func()) bool {
	if l.isForked() {
		return l.group.node.TryRun(func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.posted = append(l.posted, callback)
		})
	}
	if !l.ownership.TryLock() {
		return false
	}
	defer l.ownership.Unlock()
	// While isWaiting is set, every earlier callback has run.
	l.mutex.Lock()
	isWaiting := l.isWaiting
	l.mutex.Unlock()
	if !isWaiting || l.isStopped.Load() {
		return false
	}
	l.enter()
	defer l.leave()
	start := l.Now()
	l.pacer.StartSlice()
	l.priority.checkedAt = start
	callback()
	l.runDeferred()
	l.forkPartitions()
	l.isOnWriteWorker = false
	now := l.Now()
	l.addBusyTime(now.Sub(start))
	if len(l.deferred) > 0 || l.findDeadline(now) < l.alarmAt {
		l.signal()
	}
	return true
}
