package shard

import "github.com/google/btree"

// IDSet keeps shard ids in order, so that a pass over all of them begins without a sort. Its zero value is empty.
type IDSet struct{ tree *btree.BTreeG[ID] }

// Set adds id if isMember, and otherwise removes it.
func (s *IDSet) Set(id ID, isMember bool) {
	if isMember {
		s.ensureTree().ReplaceOrInsert(id)
	} else {
		s.ensureTree().Delete(id)
	}
}

// Len returns the number of ids.
func (s *IDSet) Len() int { return s.ensureTree().Len() }

// List returns the ids in ascending order.
func (s *IDSet) List() []ID {
	ids := make([]ID, 0, s.Len())
	s.tree.Ascend(func(id ID) bool {
		ids = append(ids, id)
		return true
	})
	return ids
}

func (s *IDSet) ensureTree() *btree.BTreeG[ID] {
	const treeDegree = 32
	if s.tree == nil {
		s.tree = btree.NewOrderedG[ID](treeDegree)
	}
	return s.tree
}
