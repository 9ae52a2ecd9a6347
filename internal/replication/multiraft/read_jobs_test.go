package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// heldWorkLoop holds the jobs of each queue that is a key of heldJobs.
type heldWorkLoop struct {
	eventloop.Loop
	heldJobs map[eventloop.Queue][]func() error
}

func (l *heldWorkLoop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if jobs, isHeld := l.heldJobs[queue]; isHeld && work != nil {
		l.heldJobs[queue] = append(jobs, func() error {
			if done != nil {
				defer l.Post(done)
			}
			return work()
		})
	} else {
		l.Loop.Submit(queue, work, done)
	}
}

// runHeldJobs also stops holding queue.
func (l *heldWorkLoop) runHeldJobs(t *testing.T, queue eventloop.Queue) {
	jobs := l.heldJobs[queue]
	delete(l.heldJobs, queue)
	for _, job := range jobs {
		if err := job(); err != nil {
			t.Fatal(err)
		}
	}
}

// observedEngine counts its snapshots, and calls afterGet after each Get.
type observedEngine struct {
	storage.Engine
	snapshotCount int
	afterGet      func()
}

func (e *observedEngine) NewSnapshot() storage.Snapshot {
	e.snapshotCount++
	return e.Engine.NewSnapshot()
}

func (e *observedEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	defer e.afterGet()
	return e.Engine.Get(key, buffer)
}

func TestSubmittedReadTakesASnapshotOnlyIfAWriteInterferes(t *testing.T) {
	t.Run("loop", func(t *testing.T) {
		checkSnapshotsOfRead(t, func(node *virtualcluster.Node) kv.Executor { return node.Router })
	})
	t.Run("async", func(t *testing.T) {
		checkSnapshotsOfRead(t, func(node *virtualcluster.Node) kv.Executor { return node.Executor })
	})
}

func checkSnapshotsOfRead(t *testing.T, selectExecutor func(*virtualcluster.Node) kv.Executor) {
	for value, expectedSnapshotCount := range map[string]int{"old": 0, "new": 1} {
		loop, engine := new(heldWorkLoop), &observedEngine{afterGet: func() {}}
		c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) {
			if config.Self.Region == "tokyo" {
				loop.Loop, config.Loop, engine.Engine, config.Engine = config.Loop, loop, config.Engine, engine
			}
		}})
		tokyo, result := c.Node("tokyo"), ""
		c.MustRun(tokyo, "MSET", "{s}a", "old", "{s}b", "old")
		c.RunFor(time.Second)
		loop.heldJobs = map[eventloop.Queue][]func() error{eventloop.QueueRead: nil, eventloop.QueueApply: nil}
		selectExecutor(tokyo).Submit(c.NewRequest(tokyo, "MGET", "{s}a", "{s}b"), func(response kv.Response) { result = string(response.Result) })
		c.RunFor(time.Millisecond)
		if value == "new" {
			tokyo.Executor.Submit(c.NewRequest(tokyo, "MSET", "{s}a", value, "{s}b", value), func(kv.Response) {})
			c.RunFor(500 * time.Millisecond)
		}
		// The write is applied between the lookups of the two keys.
		engine.snapshotCount, engine.afterGet = 0, func() { loop.runHeldJobs(t, eventloop.QueueApply) }
		loop.runHeldJobs(t, eventloop.QueueRead)
		snapshotCount := engine.snapshotCount
		c.RunFor(time.Second)
		if expected := "*2\r\n$3\r\n" + value + "\r\n$3\r\n" + value + "\r\n"; result != expected || snapshotCount != expectedSnapshotCount {
			t.Errorf("MGET returned %q after %d snapshots, expected %q after %d", result, snapshotCount, expected, expectedSnapshotCount)
		}
	}
}
