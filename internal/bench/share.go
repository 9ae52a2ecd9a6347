package bench

import (
	"context"
	"fmt"
	"slices"

	"sunkv/internal/admin/api"
	"sunkv/internal/cluster"
)

const maxPartCount = 1 << 16

// slotSet has an element for each slot, or is nil for all slots.
type slotSet []bool

func newEmptySlotSet() slotSet { return make(slotSet, cluster.SlotCount) }

func (s slotSet) contains(slot uint16) bool { return s == nil || s[slot] }

// Share selects the demand that one load generator replays, and the shards that it preloads. The zero value selects
// all of both.
type Share struct {
	// Region is the only region whose demand is selected, or empty for all regions.
	Region string
	// PartIndex selects one of PartCount disjoint sets of shards. A PartCount of 0 means 1.
	PartIndex, PartCount int
	// Slots, if set, selects the shards by slot instead of by number. They belong to node PartIndex of the region.
	Slots slotSet
}

// FindNodeShare returns the share of the named node's slots. A process beside each node then needs no network within
// a region.
func FindNodeShare(ctx context.Context, target *Target, name string) (Share, error) {
	index := slices.IndexFunc(target.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Share{}, fmt.Errorf("node %q is not in the cluster's file", name)
	}
	share := Share{Region: target.Nodes[index].Region, Slots: newEmptySlotSet()}
	regionNodes := target.listRegionNodes(share.Region)
	share.PartIndex, share.PartCount = slices.Index(regionNodes, target.Nodes[index]), len(regionNodes)
	var owned api.SlotList
	err := target.selectShareNodes(share).callAdmin(ctx, "list the slots of node "+name, func(ctx context.Context, admin *api.Client) error {
		return admin.Get(ctx, "/v1/slots", &owned)
	})
	if err != nil {
		return Share{}, err
	}
	if len(owned.Slots) == 0 || share.PartCount > 1 && len(owned.Slots) == cluster.SlotCount {
		return Share{}, fmt.Errorf("node %s owns %d slots: expected its share in a region of %d nodes", name, len(owned.Slots), share.PartCount)
	}
	for _, slot := range owned.Slots {
		share.Slots[slot%cluster.SlotCount] = true
	}
	return share, nil
}

// selectShareNodes returns a target of only the share's own node, if it has one.
func (t *Target) selectShareNodes(share Share) *Target {
	if share.Slots == nil {
		return t
	}
	return &Target{Nodes: t.listRegionNodes(share.Region)[share.PartIndex:][:1]}
}

func (s Share) validate(regions []string) error {
	if s.Region != "" && !slices.Contains(regions, s.Region) {
		return fmt.Errorf("region %q is not one of the scenario's regions %v", s.Region, regions)
	}
	if s.PartIndex < 0 || s.PartIndex >= s.countParts() || s.PartCount < 0 || s.PartCount > maxPartCount {
		return fmt.Errorf("part %d of %d: expected a part from 1 to a count of at most %d", s.PartIndex+1, s.PartCount, maxPartCount)
	}
	return nil
}

func (s Share) countParts() int { return max(s.PartCount, 1) }

// formatName returns the region and the part's number.
func (s Share) formatName() string {
	if s.Region == "" {
		return fmt.Sprintf("all-%d", s.PartIndex+1)
	}
	return fmt.Sprintf("%s-%d", s.Region, s.PartIndex+1)
}

func (s Share) includesRegion(region string) bool { return s.Region == "" || s.Region == region }

func (s Share) includes(region string, shard *shardLayout) bool {
	if s.Slots != nil {
		return s.Slots[shard.slot] && s.includesRegion(region)
	}
	return int(shard.number)%s.countParts() == s.PartIndex && s.includesRegion(region)
}
