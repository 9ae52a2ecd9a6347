package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// A returning node learns of the reconciliation's notice from its witnesses, so they must store it before a name is reused.
func TestSupersededShardDoesNotServeAfterStalledNoticeWrites(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.rollBackCatalog(func() { f.createOutlyingShard("s") })
	f.RunFor(5 * time.Second)
	f.crashRegions(dataRegions...)
	f.acceptLoss("tokyo-1", "frankfurt-1", "mumbai-1", "virginia-1")
	f.waitForCatalogLeaders()
	for _, region := range []string{"oregon", "singapore"} {
		f.Node(region).StallQueue(eventloop.QueueBulk, 20*time.Second)
	}
	f.expectFirstReply("oregon", "+OK\r\n", "SET", "{s}seed", "second")
	f.Restart(f.Node("frankfurt"), f.Node("mumbai"), f.Node("virginia"))
	f.RunFor(5 * time.Second)
	for _, region := range dataRegions {
		f.expectFirstReply(region, formatBulk("second"), "GET", "{s}seed")
	}
}
