package pebblestore

import (
	"os"
	"slices"
	"sync"

	"sunkv/internal/storage/wal"
)

var isCommitConcurrent = os.Getenv("SUNKV_SERIAL_COMMIT") == ""

// runningCommits holds the batches that are in the log, and not yet in the memtable.
type runningCommits struct {
	group sync.WaitGroup
	mutex sync.Mutex
	// previousEnds holds, in ascending order, the end of the log before each batch.
	previousEnds []wal.Position
}

// lockCommits takes commitMutex, and waits for the running commits.
func (e *pebbleEngine) lockCommits() {
	e.commitMutex.Lock()
	e.running.group.Wait()
}

// commitConcurrently inserts into the memtable without commitMutex. The stored position is that before the oldest running
// batch, so a restart can replay batches that the tables already have. No crash test has covered that.
func (e *pebbleEngine) commitConcurrently(b *pebbleBatch) (wal.Position, error) {
	e.commitMutex.Lock()
	running, previousEnd := &e.running, e.log.End()
	changes, end, err := e.appendLocked(b)
	if err == nil {
		err = e.entries.applyChanges(changes)
	}
	if err != nil {
		e.commitMutex.Unlock()
		return 0, err
	}
	running.group.Add(1)
	defer running.group.Done()
	running.mutex.Lock()
	position := end
	if running.previousEnds = append(running.previousEnds, previousEnd); len(running.previousEnds) > 1 {
		position = running.previousEnds[0]
	}
	running.mutex.Unlock()
	e.commitMutex.Unlock()
	err = applyWrites(b.batch, position)
	running.mutex.Lock()
	defer running.mutex.Unlock()
	index := slices.Index(running.previousEnds, previousEnd)
	running.previousEnds = slices.Delete(running.previousEnds, index, index+1)
	return end, err
}
