package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/topology"
)

// The delays move the catalog's switch from before the drop's first step to after its commit.
func TestEitherTheDropOfTheSuccessorOrTheSwitchTakesEffect(t *testing.T) {
	for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f, file := startDamagedShard(t)
			f.interruptReplacement(file, isLoadedIncoming)
			f.RunFor(2 * time.Second)
			incomingName := topology.FormatIncomingName("s", uint64(f.replacedID))
			successorID, leader := f.findShard("frankfurt", incomingName), f.FindLeader(f.replacedID)
			f.After(delay, func() {
				status, _ := leader.Host.Status(f.replacedID)
				settings := status.Config.Settings.CloneVT()
				settings.Name, settings.Incarnation = []byte(topology.FormatArchiveName("s", uint64(f.replacedID))), status.Config.Incarnation
				settings.SuccessorId = uint64(successorID)
				f.requireSuccess(leader.Host.UpdateSettings(f.replacedID, settings))
			})
			_, err := f.newOperator("singapore").Drop(adminapi.Drop{Name: incomingName})
			f.RunFor(10 * time.Second)
			if errors.Is(err, operation.ErrConflict) || errors.Is(err, operation.ErrNotFound) {
				f.expectReplaced(f.replacedID)
				return
			}
			f.requireSuccess(err)
			f.expectReply("oregon", formatBulk("damaged"), "GET", "{s}key")
			f.expectListing("tokyo", "s")
		})
	}
}

func TestReplacementSucceedsAfterAnInterruptedDropOfItsSuccessor(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isLoadedIncoming)
	incomingName := topology.FormatIncomingName("s", uint64(f.replacedID))
	status, _ := f.Node("frankfurt").Host.Status(f.findShard("frankfurt", incomingName))
	tokyo := f.Node("tokyo")
	tokyo.Catalog.CancelReplacement(status.Config, operation.ComputeCatalogDeadline(tokyo), f.requireSuccess)
	f.RunFor(2 * time.Second)
	_, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
	f.requireSuccess(err)
	f.expectReplaced(f.replacedID)
}
