package replica

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// firstByteLister wakes the key whose hash is the first byte of a payload.
type firstByteLister struct{ kv.ConflictTester }

func (firstByteLister) ListWokenKeys(payload []byte) kv.Keys {
	return kv.Keys{Hashes: []uint64{uint64(payload[0])}}
}

func TestWriteOfAllKeysResumesOnlyTheReadsThatItCanWake(t *testing.T) {
	q := new(requests)
	for hash := range uint64(100) {
		q.suspendRead(&Read{Request: &kv.Request{Keys: kv.Keys{Hashes: []uint64{hash}}}, tester: firstByteLister{}, phase: blocked})
	}
	written := new(entry)
	written.command.Write = &shard.Write{AllKeys: true, Payload: []byte{7}}
	q.resumeOverlappingReads(written, true)
	if len(q.reads) != 1 || q.reads[0].Request.Keys.Hashes[0] != 7 {
		t.Errorf("%d reads were resumed, expected only that of hash 7", len(q.reads))
	}
}
