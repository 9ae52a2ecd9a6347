package bench

import (
	"context"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

const maxPartCount = 1 << 16

// slotSet has an element for each slot, or is nil for all slots.
type slotSet []bool

func newEmptySlotSet() slotSet { return make(slotSet, topology.SlotCount) }

func (s slotSet) contains(slot uint16) bool { return s == nil || s[slot] }

// Share selects the demand that one load generator replays, and the shards that it preloads. The zero value selects
// all of both.
type Share struct {
	// Region is the only region whose demand is selected, or empty for all regions.
	Region string
	// PartIndex selects one of PartCount disjoint sets of shards. A PartCount of 0 means 1.
	PartIndex, PartCount int
	// Slots, if set, selects the shards by slot instead of by number. Each node of the region is then a part, and the
	// slots belong to the nodes PartIndex and FurtherParts.
	Slots        slotSet
	FurtherParts []int
}

// FindNodeShare returns the share of the slots of the named nodes, which are in one region. A process on each of the
// cluster's machines then needs no network within a region.
func FindNodeShare(ctx context.Context, target *Target, names []string) (Share, error) {
	share := Share{Slots: newEmptySlotSet()}
	if index := slices.IndexFunc(target.Nodes, func(node Node) bool { return slices.Contains(names, node.Name) }); index >= 0 {
		share.Region = target.Nodes[index].Region
	}
	regionNodes := target.listRegionNodes(share.Region)
	var parts []int
	for index, node := range regionNodes {
		if slices.Contains(names, node.Name) {
			parts = append(parts, index)
		}
	}
	if len(parts) == 0 || len(parts) != len(names) {
		return Share{}, fmt.Errorf("the nodes are %q: expected distinct nodes of one region of the cluster's file", names)
	}
	share.PartIndex, share.FurtherParts, share.PartCount = parts[0], parts[1:], len(regionNodes)
	for _, index := range parts {
		if err := share.addNodeSlots(ctx, target, regionNodes[index]); err != nil {
			return Share{}, err
		}
	}
	return share, nil
}

func (s Share) addNodeSlots(ctx context.Context, target *Target, node Node) error {
	var owned adminapi.SlotList
	err := target.copyWithNodes(node).callAdmin(ctx, "list the slots of node "+node.Name, func(ctx context.Context, admin *adminapi.Client) error {
		return admin.Get(ctx, "/v1/slots", &owned)
	})
	if err != nil {
		return err
	}
	if len(owned.Slots) == 0 || s.PartCount > 1 && len(owned.Slots) == topology.SlotCount {
		return fmt.Errorf("node %s owns %d slots: expected its share in a region of %d nodes", node.Name, len(owned.Slots), s.PartCount)
	}
	for _, slot := range owned.Slots {
		s.Slots[slot%topology.SlotCount] = true
	}
	return nil
}

func (s Share) listParts() []int { return append([]int{s.PartIndex}, s.FurtherParts...) }

// selectShareNodes returns a target of only the share's own nodes, if it has any.
func (t *Target) selectShareNodes(share Share) *Target {
	if share.Slots == nil {
		return t
	}
	selected, regionNodes := t.copyWithNodes(), t.listRegionNodes(share.Region)
	for _, index := range share.listParts() {
		selected.Nodes = append(selected.Nodes, regionNodes[index])
	}
	return selected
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

func (s Share) includes(region string, shard *loadgen.Shard) bool {
	if s.Slots != nil {
		return s.Slots[shard.Slot] && s.includesRegion(region)
	}
	return int(shard.Number)%s.countParts() == s.PartIndex && s.includesRegion(region)
}
