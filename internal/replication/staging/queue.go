package staging

import (
	"cmp"
	"slices"

	"github.com/google/btree"
)

// transferQueue holds the transfers of one class in order. It is also indexed by the regions of their sources, so that
// filling a link visits only transfers that can use it.
type transferQueue struct {
	all      *btree.BTreeG[*transfer]
	byRegion map[string]*btree.BTreeG[*transfer]
}

func newTransferQueue() *transferQueue {
	return &transferQueue{all: newTransferTree(), byRegion: make(map[string]*btree.BTreeG[*transfer])}
}

func compareTransfers(a, b *transfer) int {
	return cmp.Or(cmp.Compare(a.position.order, b.position.order), cmp.Compare(a.id, b.id))
}

func newTransferTree() *btree.BTreeG[*transfer] {
	return btree.NewG(16, func(a, b *transfer) bool { return compareTransfers(a, b) < 0 })
}

func (q *transferQueue) ensureRegion(region string) *btree.BTreeG[*transfer] {
	if q.byRegion[region] == nil {
		q.byRegion[region] = newTransferTree()
	}
	return q.byRegion[region]
}

func (q *transferQueue) insert(t *transfer) {
	q.all.ReplaceOrInsert(t)
	for _, region := range t.sourceRegions {
		q.ensureRegion(region).ReplaceOrInsert(t)
	}
}

// indexSources adds a queued transfer under the regions of its new members.
func (q *transferQueue) indexSources(t *transfer) {
	for _, member := range t.findConfig().Members {
		if !slices.Contains(t.sourceRegions, member.Region) {
			t.sourceRegions = append(t.sourceRegions, member.Region)
			q.ensureRegion(member.Region).ReplaceOrInsert(t)
		}
	}
}

func (q *transferQueue) remove(t *transfer) {
	q.all.Delete(t)
	for _, region := range t.sourceRegions {
		q.byRegion[region].Delete(t)
	}
}

// reorder gives new keys to transfers, which must be all of the queue. If they are in its order by both the old and the
// new keys, as is usual, the trees remain valid.
func (q *transferQueue) reorder(transfers []*transfer, computeOrder func(*transfer) float64) {
	wasSorted := slices.IsSortedFunc(transfers, compareTransfers)
	for _, t := range transfers {
		t.position.order = computeOrder(t)
	}
	if wasSorted && slices.IsSortedFunc(transfers, compareTransfers) {
		return
	}
	q.all.Clear(true)
	for _, tree := range q.byRegion {
		tree.Clear(true)
	}
	for _, t := range transfers {
		q.insert(t)
	}
}
