package replica

import (
	"cmp"
	"slices"

	"github.com/google/btree"

	"sunkv/internal/kv"
)

const (
	// maxBlockedReadCount limits the reads with a BlockFor, of all nodes together.
	maxBlockedReadCount = 1 << 19
	// minIndexedReadCount is the length of requests.reads from which its blocked reads move to idleReads.
	minIndexedReadCount = 32
	idleTreeDegree      = 16
)

// idleReads indexes blocked reads, so that an event visits only those that it affects. Each returns to requests.reads before
// anything else changes it.
type idleReads struct {
	byDeadline *btree.BTreeG[*Read]
	// byKey has an item for each key hash of a read.
	byKey        *btree.BTreeG[keyedRead]
	lastSequence uint64
	// wakeLister is nil until the tester of a read has implemented it.
	wakeLister kv.WakeLister
}

type keyedRead struct {
	key, sequence uint64
	read          *Read
	// keyHashes and payload are those of the read's request, and never change, so that a worker may use them.
	keyHashes []uint64
	payload   []byte
}

func newIdleReads() *idleReads {
	isLess := func(a, b keyedRead) bool { return a.key < b.key || a.key == b.key && a.sequence < b.sequence }
	return &idleReads{
		byKey: btree.NewG(idleTreeDegree, isLess),
		byDeadline: btree.NewG(idleTreeDegree, func(a, b *Read) bool {
			return cmp.Or(cmp.Compare(a.blockUntil, b.blockUntil), cmp.Compare(a.idleSequence, b.idleSequence)) < 0
		}),
	}
}

func (q *requests) countIdleReads() int {
	if q.idle == nil {
		return 0
	}
	return q.idle.byDeadline.Len()
}

// suspendRead adds read to q.idle if only an entry or its deadline can end it. The caller then removes it from q.reads.
func (q *requests) suspendRead(read *Read) bool {
	if read.phase != blocked || read.isStale || read.isWatched || read.Request.Keys.All {
		return false
	}
	if q.idle == nil {
		q.idle = newIdleReads()
	}
	if lister, ok := read.tester.(kv.WakeLister); ok {
		q.idle.wakeLister = lister
	}
	q.idle.lastSequence++
	read.idleSequence = q.idle.lastSequence
	q.idle.byDeadline.ReplaceOrInsert(read)
	keyHashes, payload := read.Request.Keys.Hashes, read.Request.Payload
	if read.Request.WaitID == 0 {
		keyHashes, payload = slices.Clone(keyHashes), slices.Clone(payload)
	}
	for _, hash := range keyHashes {
		q.idle.byKey.ReplaceOrInsert(keyedRead{hash, read.idleSequence, read, keyHashes, payload})
	}
	return true
}

func (q *requests) isSuspendedRead(read *Read) bool {
	if q.idle == nil {
		return false
	}
	found, _ := q.idle.byDeadline.Get(read)
	return found == read
}

func (q *requests) resumeRead(read *Read) {
	q.idle.byDeadline.Delete(read)
	for _, hash := range read.Request.Keys.Hashes {
		q.idle.byKey.Delete(keyedRead{key: hash, sequence: read.idleSequence})
	}
	q.reads = append(q.reads, read)
}

func listKeyedReads(byKey *btree.BTreeG[keyedRead], key uint64) (matching []keyedRead) {
	byKey.AscendGreaterOrEqual(keyedRead{key: key}, func(item keyedRead) bool {
		if item.key == key {
			matching = append(matching, item)
		}
		return item.key == key
	})
	return matching
}

func (q *requests) resumeMatchingReads(key uint64) {
	if q.idle == nil {
		return
	}
	for _, item := range listKeyedReads(q.idle.byKey, key) {
		q.resumeRead(item.read)
	}
}

func (q *requests) resumeAllReads() {
	if q.idle != nil {
		q.reads = slices.Grow(q.reads, q.countIdleReads())
		q.idle.byDeadline.Ascend(func(read *Read) bool {
			q.reads = append(q.reads, read)
			return true
		})
		q.idle = nil
	}
}

// resumeDueReads also schedules a wakeup for the first read that is not due.
func (q *requests) resumeDueReads() {
	for q.countIdleReads() > 0 {
		first, _ := q.idle.byDeadline.Min()
		if !q.pollDeadline(first.blockUntil) {
			return
		}
		q.resumeRead(first)
	}
}

// resumeOverlappingReads resumes the reads that overlapping can wake. If learnsProgramKeys is set, it leaves to the caller those of the
// keys that only the entry's execution reveals, and reports whether there can be any.
func (q *requests) resumeOverlappingReads(overlapping *entry, learnsProgramKeys bool) (needsProgramKeys bool) {
	if q.countIdleReads() == 0 {
		return false
	}
	write := overlapping.command.Write
	woken := kv.Keys{Hashes: write.GetKeyHashes(), All: overlapping.overlaps(kv.Keys{})}
	if write.GetAllKeys() && !write.IsLoad && q.idle.wakeLister != nil {
		woken = q.idle.wakeLister.ListWokenKeys(write.Payload)
		needsProgramKeys = woken.All && learnsProgramKeys
	}
	if woken.All && !needsProgramKeys {
		q.resumeAllReads()
		return false
	}
	for _, hash := range woken.Hashes {
		q.resumeMatchingReads(hash)
	}
	return needsProgramKeys
}

// admitRead counts a new read against the limit of its kind.
func (q *requests) admitRead(request *kv.Request) bool {
	if request.BlockFor > 0 {
		return len(q.reads)+q.countIdleReads() < maxBlockedReadCount
	}
	if q.plainReadCount >= maxShardRequestCount {
		return false
	}
	q.plainReadCount++
	return true
}
