package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// ChooseSuccessorVoters returns the voters of a recovered shard that is led from this node's region. If too few owners
// of its slot are live, other nodes from responding replace the failed ones.
func ChooseSuccessorVoters(clusterView topology.Topology, name string, allowedRegions []string, responding []topology.Node) ([]topology.Node, error) {
	slot, homeRegion := topology.ComputeSlot(name), clusterView.Self().Region
	if voters, err := chooseVoters(clusterView, slot, homeRegion, allowedRegions, nil); err == nil {
		return voters, nil
	}
	return chooseVoters(clusterView, slot, homeRegion, allowedRegions, responding)
}

// chooseFirstVoters is chooseVoters for a new shard. If too few owners of slot are live for this node, it also counts
// those that only its peers hear. One voter must be live, because this node reaches the others through it.
func chooseFirstVoters(cluster Cluster, slot uint16, homeRegion string, allowedRegions []string) ([]topology.Node, error) {
	voters, err := chooseVoters(cluster, slot, homeRegion, allowedRegions, nil)
	if err == nil {
		return voters, nil
	}
	voters, peerErr := chooseVoters(peerHealthView{cluster}, slot, homeRegion, allowedRegions, nil)
	if peerErr != nil || !slices.ContainsFunc(voters, func(node topology.Node) bool { return cluster.Health(node.ID) == topology.Live }) {
		return nil, err
	}
	return voters, nil
}

// peerHealthView is a Cluster that reports a Suspect node as Live while a responsive peer hears it.
type peerHealthView struct{ Cluster }

func (v peerHealthView) Health(node topology.NodeID) topology.Health {
	health := v.Cluster.Health(node)
	if health == topology.Suspect && v.IsHeardByPeer(node) {
		return topology.Live
	}
	return health
}

// chooseVoters returns one node in each of the three live locations nearest to homeRegion, nearest first. If only two
// are live, the third voter is a failed node. A live node from substitutes replaces a failed owner of slot.
func chooseVoters(clusterView topology.Topology, slot uint16, homeRegion string, allowedRegions []string, substitutes []topology.Node) ([]topology.Node, error) {
	regions := slices.DeleteFunc(slices.Clone(clusterView.Regions()), func(region string) bool {
		return len(allowedRegions) > 0 && !slices.Contains(allowedRegions, region)
	})
	slices.SortStableFunc(regions, func(a, b string) int {
		return cmp.Compare(clusterView.RoundTrip(homeRegion, a), clusterView.RoundTrip(homeRegion, b))
	})
	if index := slices.Index(regions, homeRegion); index > 0 {
		regions = slices.Insert(slices.Delete(regions, index, index+1), 0, homeRegion)
	}
	var live, failed []topology.Node
	for _, region := range regions {
		nodes := append([]topology.Node{chooseNode(clusterView, region, slot)}, substitutes...)
		isLive := func(node topology.Node) bool {
			return node.Region == region && clusterView.Health(node.ID) == topology.Live
		}
		candidates := nodes
		if clusterView.SlotOwner(region, slot) == 0 {
			candidates = substitutes // The first node of a returning region must not get every new shard.
		}
		if index := slices.IndexFunc(candidates, isLive); index >= 0 {
			live = append(live, candidates[index])
		} else if nodes[0].ID != 0 {
			failed = append(failed, nodes[0])
		}
	}
	if voters := selectSeparatedVoters(clusterView, live, failed); voters != nil {
		return voters, nil
	}
	// A record with colocated voters could commit as a partition ends. Only a recovery may give up the silent locations.
	if substitutes == nil && spansEnoughLocations(clusterView, slices.Concat(live, failed)) {
		return nil, fmt.Errorf("%w: a new shard needs two live locations, but the %d live regions are in one", kv.ErrUnavailable, len(live))
	}
	if voters := append(live, failed...); 2*len(live) > shard.VoterCount && len(voters) >= shard.VoterCount {
		return addSecondLocation(clusterView, voters[:shard.VoterCount], live), nil
	}
	return nil, fmt.Errorf("%w: a new shard needs two live regions out of three, but %d of %d are live", kv.ErrUnavailable, len(live), len(regions))
}

// addSecondLocation replaces the last of voters by the first of live in another location, if all voters are in one.
func addSecondLocation(clusterView topology.Topology, voters, live []topology.Node) []topology.Node {
	locations, _ := clusterView.Locations()
	isRemote := func(node topology.Node) bool { return !locations.AreColocated(voters[0].Region, node.Region) }
	if index := slices.IndexFunc(live, isRemote); index >= 0 && !slices.ContainsFunc(voters, isRemote) {
		voters[len(voters)-1] = live[index]
	}
	return voters
}

// spansEnoughLocations reports whether some regions are colocated, and those of nodes that are not lost allow separated voters.
func spansEnoughLocations(clusterView topology.Topology, nodes []topology.Node) bool {
	var regions []string
	for _, node := range nodes {
		if clusterView.Health(node.ID) != topology.Lost {
			regions = append(regions, node.Region)
		}
	}
	locations, _ := clusterView.Locations()
	return len(locations) > 0 && locations.Count(regions) >= shard.VoterCount
}

// selectSeparatedVoters returns voters in different locations, a quorum of them from live and the rest from those of
// fallbacks that are not lost. It returns nil if there are none, or if no regions are colocated.
func selectSeparatedVoters(clusterView topology.Topology, live, fallbacks []topology.Node) []topology.Node {
	confirmed, provisional := clusterView.Locations()
	fallbacks = slices.DeleteFunc(slices.Clone(fallbacks), func(node topology.Node) bool { return clusterView.Health(node.ID) == topology.Lost })
	for _, locations := range []topology.Locations{provisional, confirmed} {
		if len(locations) == 0 {
			continue
		}
		voters, isSeparated := topology.SelectVoters(slices.Concat(live, fallbacks), shard.VoterCount, func(a, b topology.Node) bool {
			return locations.AreColocated(a.Region, b.Region)
		})
		if isSeparated && slices.Contains(live, voters[shard.VoterCount/2]) {
			return voters
		}
	}
	return nil
}

// chooseNode returns the owner of slot in region, even if it has failed, because other nodes look for replicas there.
func chooseNode(clusterView topology.Topology, region string, slot uint16) topology.Node {
	if owner, ok := clusterView.Node(clusterView.SlotOwner(region, slot)); ok {
		return owner
	}
	for _, node := range clusterView.Nodes() {
		if node.Region == region {
			return node
		}
	}
	return topology.Node{}
}
