package stopreservation_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/storage/memstore"
	"sunkv/internal/topology"
)

// The check of a silent node cannot know that its disk lists only witnesses whose disks were replaced since.
func TestSilentNodeWhoseWitnessesWereReplacedRestartsAfterItsReservation(t *testing.T) {
	c := startCluster(t, threeRegions, 2)
	silent := c.Node("tokyo-2")
	for index := range 8 {
		c.MustRun(silent, "SET", fmt.Sprintf("{s%d}key", index), "value")
	}
	isUpdated := false
	c.Nodes[0].Membership.UpdateSettings([]byte(`{"repair_after_seconds": 10}`), func(_ topology.Settings, err error) { isUpdated = err == nil })
	c.WaitUntil("the settings have changed", time.Minute, func() bool { return isUpdated })
	c.RunFor(5 * time.Second)
	c.CutPower(silent)
	c.RunFor(time.Minute)
	for _, name := range []string{"singapore-2", "mumbai-2", "singapore-1"} {
		node := c.Node(name)
		c.CutPower(node)
		node.Engine = memstore.New()
		c.Boot(node)
		c.RunFor(time.Minute)
	}
	expectReservation(t, c, "", "tokyo-2")
	id := silent.ID()
	c.Boot(silent)
	c.WaitUntil("the node is ready with a new id", time.Minute, func() bool { return silent.ID() != id && silent.IsReady() })
	for index := range 8 {
		if reply := c.MustRun(silent, "GET", fmt.Sprintf("{s%d}key", index)); reply != "$5\r\nvalue\r\n" {
			t.Errorf("GET in shard s%d returned %q, expected the value", index, reply)
		}
	}
}
