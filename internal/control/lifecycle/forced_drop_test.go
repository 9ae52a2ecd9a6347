package lifecycle_test

import (
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/virtualcluster"
)

func TestForcedDropCompletesAfterItsNodeFails(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, admin := f.createOutlyingShard("s"), f.Node("virginia")
	f.crashOutlyingVoters()
	_, err := f.newInterruptedOperator("virginia", func() bool {
		_, isInService := admin.Host.Status(id)
		return !isInService
	}).Drop(adminapi.Drop{Name: "s", IsForced: true})
	f.requireError(err, errInterrupted, "")
	f.Restart(f.Nodes...)
	f.expectFirstReply("tokyo", nilReply, "GET", "{s}seed")
	f.waitForHolders(id)
}
