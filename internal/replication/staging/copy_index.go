package staging

import (
	"slices"

	"sunkv/internal/shard"
)

// copyIndex answers queries about all copies without a visit of each.
type copyIndex struct {
	ids, recoverableIDs shard.IDSet
	idsByName           map[string][]shard.ID
	// userCopyCount and userBytes exclude the copies of system shards.
	userCopyCount int
	userBytes     uint64
}

// update replaces the entries for the copy of t. A cursor is never modified, so an equal pointer means equal entries.
func (x *copyIndex) update(t *transfer) {
	previous, next := t.indexedCursor, t.copy.cursor
	if previous == next {
		return
	}
	t.indexedCursor = next
	x.ids.Set(t.id, next != nil)
	x.recoverableIDs.Set(t.id, next.isRecoverable())
	if previous != nil {
		name := string(previous.Name)
		x.idsByName[name] = slices.DeleteFunc(x.idsByName[name], func(id shard.ID) bool { return id == t.id })
		if len(x.idsByName[name]) == 0 {
			delete(x.idsByName, name)
		}
		x.addTotals(previous, -1)
	}
	if next != nil {
		x.idsByName[string(next.Name)] = append(x.idsByName[string(next.Name)], t.id)
		x.addTotals(next, 1)
	}
}

func (x *copyIndex) addTotals(cursor *Cursor, sign int) {
	if !isSystemShard(cursor.Name) {
		x.userCopyCount += sign
		x.userBytes += uint64(sign) * cursor.SizeBytes
	}
}

// isRecoverable is Copy.IsRecoverable. c may be nil.
func (c *Cursor) isRecoverable() bool { return c.GetBaseIndex() > 0 && c.isExact() && !c.IsLoading }

// ListCopyIDs returns the shards of which the node has a copy, sorted. Use eventloop.VisitInBatches to call FindCopy for each.
func (s *Service) ListCopyIDs() []shard.ID { return s.copies.ids.List() }

// ListRecoverableCopyIDs is ListCopyIDs for the copies with Copy.IsRecoverable.
func (s *Service) ListRecoverableCopyIDs() []shard.ID { return s.copies.recoverableIDs.List() }

// ListNamedCopies returns the copies of the shards with this name, sorted by ID.
func (s *Service) ListNamedCopies(name string) (copies []Copy) {
	for _, id := range slices.Sorted(slices.Values(s.copies.idsByName[name])) {
		if copied, exists := s.FindCopy(id); exists {
			copies = append(copies, copied)
		}
	}
	return copies
}
