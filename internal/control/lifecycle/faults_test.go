package lifecycle_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

var seedCount = flag.Uint64("seed-count", 12, "number of seeds of TestCycleUnderFaults and TestRandomOperations")

// startFaults loses, duplicates and reorders messages, and restarts or pauses a node other than the first every few
// seconds, until stop is called.
func (f *fixture) startFaults() (stop func()) {
	f.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.01, DuplicateRate: 0.02, ReorderRate: 0.05, ReorderDelay: 200 * time.Millisecond})
	isStopped := false
	var inject func()
	inject = func() {
		if isStopped {
			return
		}
		node := f.Nodes[1+f.Rand().IntN(len(f.Nodes)-1)]
		isRestart := f.Rand().IntN(2) == 0
		node.Pause()
		f.After(time.Duration(f.Rand().IntN(4000))*time.Millisecond, func() {
			node.Resume()
			if isRestart {
				f.Restart(node)
			}
			f.After(3*time.Second, inject)
		})
	}
	f.After(time.Duration(f.Rand().IntN(1000))*time.Millisecond, inject)
	return func() {
		isStopped = true
		f.SetMessageFaults(virtualtime.MessageFaults{})
	}
}

// startReads reads key from every node, and passes each reply to the function that check returned when it was sent.
func (f *fixture) startReads(key string, check func() func(reply string)) {
	for _, node := range f.Nodes {
		checkReply := check()
		if reply, ok := f.TryRead(node, "GET", key); ok {
			checkReply(reply)
		}
		node.Executor.Submit(f.NewRequest(node, "GET", key), func(response kv.Response) {
			if response.Err == nil {
				checkReply(string(response.Result))
			}
		})
	}
	f.After(50*time.Millisecond, func() { f.startReads(key, check) })
}

// repeatOperation runs run again while it fails temporarily, as an operator would.
func (f *fixture) repeatOperation(run func() error) {
	f.t.Helper()
	for attempt := 1; ; attempt++ {
		err := run()
		if err == nil {
			return
		}
		if attempt == 10 || errors.Is(err, operation.ErrConflict) || errors.Is(err, operation.ErrInvalid) {
			f.t.Fatal(err)
		}
	}
}

// The cycle is a backup, a write, a drop and a restore. The write must vanish with the drop.
func TestCycleUnderFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCycle(newFixture(t, virtualcluster.Options{Seed: seed, EnablePlanner: seed%2 == 0}))
		})
	}
}

func runCycle(f *fixture) {
	tokyo, operator := f.Node("tokyo"), f.newOperator("tokyo")
	oldID := f.CreateShard(f.Node("virginia"), "s")
	f.fillShard("virginia", "s", 200_000)
	expected := f.readRecords(f.Node("virginia"), oldID)
	f.Change(oldID, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.ReaderNodes = []uint64{config.Members[1].NodeId, config.Members[2].NodeId}
		return leader.Host.UpdateSettings(oldID, settings)
	})
	stopFaults, isDropped := f.startFaults(), false
	f.startReads("{s}seed", func() func(string) {
		isAfterDrop := isDropped
		return func(reply string) {
			if isAfterDrop && reply == formatBulk("dropped") {
				f.t.Fatal("a read that began after the drop returned data of the old shard")
			}
		}
	})
	var file []byte
	f.repeatOperation(func() (err error) {
		file, err = encodeBackup(operator.Backup("s"))
		return err
	})
	f.repeatOperation(func() error { _, err := f.Run(tokyo, "SET", "{s}seed", "dropped"); return err })
	f.repeatOperation(func() error {
		if _, err := operator.Drop(adminapi.Drop{Name: "s"}); !errors.Is(err, operation.ErrNotFound) {
			return err
		}
		return nil
	})
	isDropped = true
	f.repeatOperation(func() error { _, err := restoreBackup(operator, file); return err })
	stopFaults()
	f.RunFor(10 * time.Second)
	f.waitForHolders(oldID)
	for _, node := range f.Nodes {
		f.expectReply(node.Self.Name, formatBulk("seed"), "GET", "{s}seed")
		if id, found := node.Host.FindShard("s"); found && f.FindLeader(id) == node {
			restored := f.readRecords(node, id)
			delete(restored, maintenanceCursorKey)
			if !maps.Equal(restored, expected) {
				f.t.Fatalf("the %d restored records differ from the %d of the source", len(restored), len(expected))
			}
			return
		}
	}
	f.t.Fatal("the restored shard has no leader")
}
