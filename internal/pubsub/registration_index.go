package pubsub

import (
	"cmp"
	"math"
	"strings"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
)

// indexEntry is the subscriber count of one topic in one session.
type indexEntry struct {
	Topic
	// prefix is the literal prefix of a pattern, or the whole name of a channel.
	prefix          string
	sessionID       uint64
	session         *session
	subscriberCount uint32
}

func isEntryLess(a, b *indexEntry) bool {
	switch {
	case a.Shard != b.Shard:
		return a.Shard < b.Shard
	case a.Kind != b.Kind:
		return a.Kind < b.Kind
	case a.prefix != b.prefix:
		return a.prefix < b.prefix
	}
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.sessionID, b.sessionID)) < 0
}

// findLiteralPrefix returns the start of pattern that every matching text starts with.
func findLiteralPrefix(pattern string) string {
	if index := strings.IndexAny(pattern, `*?[\`); index >= 0 {
		return pattern[:index]
	}
	return pattern
}

// chooseEarlierPattern returns the one of a and b that visitPatterns visits first. An empty one comes last.
func chooseEarlierPattern(a, b string) string {
	if cmp.Or(strings.Compare(findLiteralPrefix(a), findLiteralPrefix(b)), strings.Compare(a, b)) > 0 {
		return a
	}
	return b
}

// registrationIndex holds a directory's entries. Those of ended sessions stay until a background sweep deletes them.
type registrationIndex struct {
	entries     *btree.BTreeG[*indexEntry]
	sweep       *eventloop.Task
	sweepCursor *indexEntry
	// staleCount is the number of entries of ended sessions.
	staleCount int
}

func newRegistrationIndex(loop eventloop.Loop) *registrationIndex {
	x := &registrationIndex{entries: btree.NewG(treeDegree, isEntryLess), sweepCursor: new(indexEntry)}
	x.sweep = eventloop.NewTask(loop, x.deleteStaleEntries)
	return x
}

func (x *registrationIndex) storeRegistration(owner *session, registration *Registration) {
	topic, subscriberCount := registration.toTopic(), registration.SubscriberCount
	entry := &indexEntry{Topic: topic, prefix: topic.Name, sessionID: owner.id, session: owner, subscriberCount: subscriberCount}
	if topic.Kind == Kind_KIND_PATTERN {
		entry.prefix = findLiteralPrefix(topic.Name)
	}
	previousCount := x.entries.Len()
	if subscriberCount == 0 && !registration.IsReserved {
		x.entries.Delete(entry)
	} else {
		x.entries.ReplaceOrInsert(entry)
	}
	owner.entryCount += x.entries.Len() - previousCount
}

func (x *registrationIndex) removeSession(ended *session) {
	ended.isEnded = true
	x.staleCount += ended.entryCount
	if x.staleCount > 0 {
		x.sweep.Schedule()
	}
}

func (x *registrationIndex) deleteStaleEntries() (hasMoreWork bool) {
	page, next, hasNext := readPage(x.entries, x.sweepCursor, itemsPerStep)
	x.sweepCursor = next
	if !hasNext {
		x.sweepCursor, _ = x.entries.Min()
	}
	for _, entry := range page {
		if entry.session.isEnded {
			x.entries.Delete(entry)
			x.staleCount--
		}
	}
	return x.staleCount > 0
}

// readPage returns up to maxCount items of tree from first on, and the item that follows them.
func readPage[Item any](tree *btree.BTreeG[Item], first Item, maxCount int) (page []Item, next Item, hasNext bool) {
	tree.AscendGreaterOrEqual(first, func(item Item) bool {
		next, hasNext = item, len(page) == maxCount
		if !hasNext {
			page = append(page, item)
		}
		return !hasNext
	})
	return page, next, hasNext
}

// visitChannels visits the entries of first's shard and kind from first.Name on, until visit returns false.
func (x *registrationIndex) visitChannels(first Topic, visit func(*indexEntry) bool) {
	x.entries.AscendGreaterOrEqual(&indexEntry{Topic: first, prefix: first.Name}, func(entry *indexEntry) bool {
		return entry.Shard == first.Shard && entry.Kind == first.Kind && visit(entry)
	})
}

// visitPatterns visits the patterns with a literal prefix of channel.Name, until visit returns false. It also visits
// one other pattern per search of the tree, so that visit can count all work. It starts at firstPattern, unless that is empty.
func (x *registrationIndex) visitPatterns(channel Topic, firstPattern string, visit func(*indexEntry) bool) {
	for prefix, hasCandidates := channel.Name, true; hasCandidates; {
		hasCandidates = false
		upperBound := &indexEntry{Topic: Topic{Shard: channel.Shard, Kind: Kind_KIND_PATTERN}, prefix: prefix + "\x00"}
		if firstPattern != "" {
			upperBound.Name, upperBound.prefix, upperBound.sessionID = firstPattern, findLiteralPrefix(firstPattern), math.MaxUint64
			firstPattern = ""
		}
		x.entries.DescendLessOrEqual(upperBound, func(entry *indexEntry) bool {
			if entry.Shard != channel.Shard || entry.Kind != Kind_KIND_PATTERN || !visit(entry) {
				return false
			}
			// Each remaining candidate is a common prefix of the channel and of an entry that is no candidate.
			hasCandidates = !strings.HasPrefix(prefix, entry.prefix)
			for hasCandidates && !strings.HasPrefix(entry.prefix, prefix) {
				prefix = prefix[:len(prefix)-1]
			}
			return !hasCandidates
		})
	}
}
