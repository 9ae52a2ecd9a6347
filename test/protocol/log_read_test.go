package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/storage"
)

var errInjectedRead = errors.New("injected read failure")

// unreadableLogEngine fails scans of the log while isFailing returns true.
type unreadableLogEngine struct {
	storage.Engine
	isFailing func() bool
}

func (e unreadableLogEngine) ScanEntries(shardID, low, high uint64, visit func(index uint64, value []byte) bool) error {
	if e.isFailing() {
		return errInjectedRead
	}
	return e.Engine.ScanEntries(shardID, low, high, visit)
}

// After a short cut the Raft library reads the missed entries, and after a long one the replica does.
func TestUnreadableLogStopsTheNodeWithAnError(t *testing.T) {
	for _, cutDuration := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint("cut for ", cutDuration), func(t *testing.T) {
			options, failingName := shortLinks, ""
			options.ExpectedFailure = errInjectedRead
			options.Configure = func(config *services.Config) {
				config.Engine = unreadableLogEngine{config.Engine, func() bool { return config.Self.Name == failingName }}
			}
			f := startFixture(t, options)
			f.SetBlocked(f.a.ID(), f.c.ID(), true)
			f.commit(f.a)
			f.RunFor(cutDuration)
			failingName = f.a.Self.Name
			f.UnblockAll()
			f.proposePadding(f.a, f.id, 0, 1)
			f.WaitUntil("the leader has stopped", recoveryTimeout, func() bool { return errors.Is(f.a.Failure, errInjectedRead) })
			failingName = ""
			f.expectRecovery(f.d)
		})
	}
}
