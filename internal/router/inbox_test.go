package router

import (
	"testing"

	"sunkv/internal/kv"
)

func TestInboxAdmitsABurstInPartsUpToTheNodeLimit(t *testing.T) {
	var box inbox
	push := func(shardName string, sequence int) bool {
		isAdmitted, _ := box.push(&operation{request: &kv.Request{Shard: shardName}, sequence: uint64(sequence)})
		return isAdmitted
	}
	burstCount := computeNodeLimit().count
	for sequence := range burstCount {
		if !push("s", sequence) {
			t.Fatalf("operation %d of a burst was refused", sequence)
		}
	}
	if push("s", 0) || !push("}cluster", burstCount) {
		t.Fatal("expected a full inbox to admit only system shards")
	}
	takenCount := 0
	for hasMore := true; hasMore; {
		var operations []*operation
		if operations, hasMore = box.take(nil); len(operations) > intakeLimit.count {
			t.Fatalf("took %d operations: expected at most %d", len(operations), intakeLimit.count)
		}
		for _, op := range operations {
			if takenCount++; op.sequence != uint64(takenCount-1) {
				t.Fatalf("operation %d came at position %d", op.sequence, takenCount-1)
			}
		}
	}
	if takenCount != burstCount+1 || !push("s", 0) {
		t.Errorf("took %d of %d operations, or the empty inbox refused one", takenCount, burstCount+1)
	}
}
