package multiraft

import (
	"cmp"
	"slices"
	"strings"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// groupIndex orders the initialized groups by name and id.
type groupIndex struct {
	tree  *btree.BTreeG[*group]
	scans []*groupScan
}

// groupScan is the progress of a call of ScanReplicas.
type groupScan struct {
	// last is the cursor: the groups after it have not been visited.
	last *group
	// missed holds the groups that were added behind the cursor.
	missed []*group
}

func newGroupIndex() groupIndex {
	const treeDegree = 32
	return groupIndex{tree: btree.NewG(treeDegree, (*group).precedes)}
}

func (g *group) precedes(other *group) bool {
	return cmp.Or(strings.Compare(g.name, other.name), cmp.Compare(g.id, other.id)) < 0
}

func (x *groupIndex) addGroup(g *group) {
	x.tree.ReplaceOrInsert(g)
	for _, scan := range x.scans {
		if !scan.last.precedes(g) {
			scan.missed = append(scan.missed, g)
		}
	}
}

// takeBatch advances scan by up to maxCount groups.
func (x *groupIndex) takeBatch(scan *groupScan, maxCount int) (batch []*group) {
	missedCount := min(len(scan.missed), maxCount)
	batch, scan.missed = slices.Clone(scan.missed[:missedCount]), scan.missed[missedCount:]
	x.tree.AscendGreaterOrEqual(scan.last, func(g *group) bool {
		if len(batch) < maxCount && scan.last.precedes(g) {
			batch, scan.last = append(batch, g), g
		}
		return len(batch) < maxCount
	})
	return batch
}

func (h *Host) scanBatchCount() int {
	return cmp.Or(h.config.ScanBatchCount, eventloop.VisitBatchCount)
}

// ScanReplicas implements shard.Host.
func (h *Host) ScanReplicas(visit func(*shard.Config) (shouldContinue bool), done func()) {
	scan := &groupScan{last: &group{}}
	h.index.scans = append(h.index.scans, scan)
	endsScan := func(g *group) bool {
		h.countVisit(g)
		return h.groups[g.id] == g && !visit(g.State().Config)
	}
	eventloop.NewTask(h.config.NodeLoop, func() (hasMoreWork bool) {
		batch := h.index.takeBatch(scan, h.scanBatchCount())
		if hasMoreWork = !slices.ContainsFunc(batch, endsScan) && len(batch) == h.scanBatchCount(); !hasMoreWork {
			h.index.scans = slices.DeleteFunc(h.index.scans, func(other *groupScan) bool { return other == scan })
			done()
		}
		return hasMoreWork
	}).Schedule()
}

// ListNamedConfigs returns the configurations of the initialized replicas with this name, including those that are dropped or
// fenced, sorted by id.
func (h *Host) ListNamedConfigs(name string) (configs []*shard.Config) {
	baseName := topology.FindBaseName(name)
	h.index.tree.AscendGreaterOrEqual(&group{name: baseName}, func(g *group) bool {
		if string(g.State().Config.Name) == name {
			configs = append(configs, g.State().Config)
		}
		return g.name == baseName
	})
	return configs
}
