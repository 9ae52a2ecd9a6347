package demand

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func (t fixtureTopology) Nodes() (nodes []topology.Node) {
	for id := nodeA; id <= nodeC; id++ {
		node, _ := t.Node(id)
		nodes = append(nodes, node)
	}
	return nodes
}

func (f *fixture) dropNextBulkMessage(sender topology.NodeID) {
	messageCount := 0
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Class != peer.ClassBulk || packet.From != sender {
			return true
		}
		messageCount++
		return messageCount > 1
	})
}

func (f *fixture) queryHints(query *HintQuery) (result *adminapi.Hints) {
	f.services[nodeC].QueryHints(query, "b", time.Second, func(hints adminapi.Hints) { result = &hints })
	f.waitUntil("the query is done", time.Minute, func() bool { return result != nil })
	return result
}

func TestImportIsRepeatedAfterALostMessage(t *testing.T) {
	for _, sender := range []topology.NodeID{nodeC, ownerB} {
		f := newFixture(t)
		f.dropNextBulkMessage(sender)
		f.addNoonHints("acme")
		f.expectHintCount(ownerB, 1)
	}
}

func TestHintListingIsRepeatedAfterALostMessage(t *testing.T) {
	f := newFixture(t)
	f.addNoonHints("acme")
	for _, sender := range []topology.NodeID{nodeC, ownerB} {
		f.dropNextBulkMessage(sender)
		if result := f.queryHints(&HintQuery{}); result.TotalCount != 1 || len(result.UnreachableNodes) > 0 {
			t.Errorf("QueryHints = %+v after a lost message of node %d, expected 1 hint and no unreachable node", result, sender)
		}
	}
}

func TestHintRemovalReportsALostReply(t *testing.T) {
	f := newFixture(t)
	f.addNoonHints("acme")
	f.dropNextBulkMessage(ownerB)
	if result := f.queryHints(&HintQuery{Shard: []byte("acme"), IsRemoval: true}); len(result.UnreachableNodes) != 1 {
		t.Errorf("QueryHints = %+v, expected 1 unreachable node", result)
	}
}
