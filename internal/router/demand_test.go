package router

import "testing"

func TestReadOfMissingShardIsNoDemand(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.submitRead(5, "missing"))
	f.requireSuccess(f.submitWrites(5, "created", "a")...)
	if expected := (demandRecord{name: "created", isWrite: true}); len(f.demand) != 1 || f.demand[0] != expected {
		t.Errorf("the demand is %+v, expected only %+v", f.demand, expected)
	}
}
