package router

import (
	"testing"

	"sunkv/internal/kv"
)

func TestReadOfMissingShardIsNoDemand(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.submitRead(5, "missing"))
	f.requireSuccess(f.submitWrites(5, "created", "a")...)
	if expected := (demandRecord{name: "created", isWrite: true}); len(f.demand) != 1 || f.demand[0] != expected {
		t.Errorf("the demand is %+v, expected only %+v", f.demand, expected)
	}
}

func TestOrderedReadCountsAsARemoteRead(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	f.demand = nil
	read := f.submit(5, &kv.Request{Shard: "s", Write: true, IsOrderedRead: true, Payload: []byte("read")})
	f.requireSuccess(read)
	if expected := (demandRecord{name: "s"}); len(f.demand) != 1 || f.demand[0] != expected || read.Cause != kv.CauseRemote {
		t.Errorf("the demand is %+v with the cause %v, expected only %+v with the cause remote", f.demand, read.Cause, expected)
	}
}
