package recovery

import (
	"testing"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

func TestDropOfArchiveFreesNoName(t *testing.T) {
	buildDrop := func(id uint64, name string, timeMs int64) *shard.Config {
		return &shard.Config{Id: id, Name: []byte(name), Settings: &shard.Settings{DropTimestampMs: timeMs}}
	}
	archiveDrop := buildDrop(2, topology.FormatArchiveName("s", 2), 2000)
	for name, test := range map[string]struct {
		drops              []*shard.Config
		expectsReservation bool
	}{
		"archive":           {[]*shard.Config{archiveDrop}, true},
		"earlier shard too": {[]*shard.Config{buildDrop(1, "s", 1000), archiveDrop}, true},
		"successor too":     {[]*shard.Config{archiveDrop, buildDrop(3, "s", 3000)}, false},
		"saved shard":       {[]*shard.Config{buildDrop(2, "s", 2000)}, false},
	} {
		reserver := nameReserver{listNames: func(int) ([]*shard.Config, error) { return []*shard.Config{{Id: 2, Name: []byte("s")}}, nil }}
		records := make(noticelog.RecordSet)
		if err := reserver.reserveMissingNames(1, records, test.drops); err != nil || records["s"].GetIsReserved() != test.expectsReservation {
			t.Errorf("%s: the record is %v with the error %v, expectsReservation = %t", name, records["s"], err, test.expectsReservation)
		}
	}
}
