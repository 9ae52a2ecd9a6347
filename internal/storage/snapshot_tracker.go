package storage

import "sync"

// SnapshotTracker is an Engine for services that keep a Snapshot between two jobs, and so cannot close it if they stop.
type SnapshotTracker struct {
	Engine
	openSnapshots sync.Map
}

type trackedSnapshot struct {
	Snapshot
	tracker *SnapshotTracker
}

// NewSnapshot implements Engine.
func (t *SnapshotTracker) NewSnapshot() Snapshot {
	snapshot := &trackedSnapshot{Snapshot: t.Engine.NewSnapshot(), tracker: t}
	t.openSnapshots.Store(snapshot, nil)
	return snapshot
}

// CloseSnapshots closes the open snapshots, none of which may be in use, and returns their number.
func (t *SnapshotTracker) CloseSnapshots() (closedCount int) {
	for snapshot := range t.openSnapshots.Range {
		snapshot.(Snapshot).Close()
		closedCount++
	}
	return closedCount
}

func (s *trackedSnapshot) Close() {
	if _, isOpen := s.tracker.openSnapshots.LoadAndDelete(s); isOpen {
		s.Snapshot.Close()
	}
}
