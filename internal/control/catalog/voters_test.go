package catalog

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/topology"
)

// healthCluster has the regions a, b and c with the nodes 1, 2 and 3.
type healthCluster struct {
	Cluster
	suspects, heardByPeer []topology.NodeID
}

func (healthCluster) Regions() []string                    { return []string{"a", "b", "c"} }
func (healthCluster) Locations() (_, _ topology.Locations) { return nil, nil }
func (healthCluster) RoundTrip(_, _ string) time.Duration  { return 0 }

func (c healthCluster) SlotOwner(region string, _ uint16) topology.NodeID {
	return topology.NodeID(slices.Index(c.Regions(), region) + 1)
}

func (c healthCluster) Node(id topology.NodeID) (topology.Node, bool) {
	return topology.Node{ID: id, Region: c.Regions()[id-1]}, true
}

func (c healthCluster) Health(id topology.NodeID) topology.Health {
	if slices.Contains(c.suspects, id) {
		return topology.Suspect
	}
	return topology.Live
}

func (c healthCluster) IsHeardByPeer(id topology.NodeID) bool {
	return slices.Contains(c.heardByPeer, id)
}

func TestFirstVotersNeedHeardQuorumAndOneLiveNode(t *testing.T) {
	for _, testCase := range []struct {
		cluster       healthCluster
		expectedCount int
	}{
		{healthCluster{suspects: []topology.NodeID{2, 3}, heardByPeer: []topology.NodeID{2}}, 3},
		{healthCluster{suspects: []topology.NodeID{2, 3}}, 0},
		{healthCluster{suspects: []topology.NodeID{1, 2, 3}, heardByPeer: []topology.NodeID{1, 2, 3}}, 0},
	} {
		if voters, err := chooseFirstVoters(testCase.cluster, 0, "a", nil); len(voters) != testCase.expectedCount || (err == nil) != (len(voters) > 0) {
			t.Errorf("%+v yields the voters %v and the error %v, expected %d voters", testCase.cluster, voters, err, testCase.expectedCount)
		}
	}
}
