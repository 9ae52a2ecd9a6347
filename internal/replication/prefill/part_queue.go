package prefill

import (
	"bytes"

	"github.com/google/btree"

	"sunkv/internal/kv"
)

// partOverheadBytes estimates what a part adds to the messages that name it, besides its Spec.
const partOverheadBytes = 14

func computeReadsPerByte(part kv.Part) float64 {
	return part.ReadShare / (part.SizeBytes + partOverheadBytes)
}

// partQueue holds distinct parts in descending order of reads per byte.
type partQueue struct{ *btree.BTreeG[kv.Part] }

var emptyPartFreeList = btree.NewFreeListG[kv.Part](0)

func newPartQueue() partQueue {
	return partQueue{btree.NewWithFreeListG(16, func(a, b kv.Part) bool {
		if first, second := computeReadsPerByte(a), computeReadsPerByte(b); first != second {
			return first > second
		}
		return bytes.Compare(a.Spec, b.Spec) < 0
	}, emptyPartFreeList)}
}

// addPart drops part if no number of reads could justify it, and the last part if q then has more than maxCount.
func (q partQueue) addPart(part kv.Part, maxCount int) {
	if part.SizeBytes >= 0 && computeReadsPerByte(part)*maxReadCount*maxBytesPerRead >= 1 {
		q.ReplaceOrInsert(part)
		if q.Len() > maxCount {
			q.DeleteMax()
		}
	}
}
