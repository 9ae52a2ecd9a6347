package router

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/topology"
)

// singleRegionTopology reports every node in the region of this one.
type singleRegionTopology struct{ topology.Topology }

func (s singleRegionTopology) Node(id topology.NodeID) (topology.Node, bool) {
	return topology.Node{ID: id, Region: s.Self().Region}, true
}

func TestSubmittedReadHasItsCause(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	f.routers[2].config.Topology = singleRegionTopology{f.routers[2].config.Topology}
	for _, test := range []struct {
		node      topology.NodeID
		shardName string
		expected  kv.ReadCause
	}{{1, "s", kv.CauseWriteWait}, {2, "s", kv.CauseForwarded}, {5, "s", kv.CauseRemote}, {5, "missing", kv.CauseRemote}} {
		read := f.submitRead(test.node, test.shardName)
		f.requireSuccess(read)
		if read.Cause != test.expected {
			t.Errorf("a read of %q at node %d has cause %v, expected %v", test.shardName, test.node, read.Cause, test.expected)
		}
	}
}
