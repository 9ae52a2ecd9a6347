package catalog

import (
	"slices"
	"strings"
	"testing"

	"sunkv/internal/shard"
)

func TestReservationOfRestoredShardKeepsTheNarrowerRegions(t *testing.T) {
	const savedID, otherID = 1, 2
	for _, test := range []struct {
		droppedID, savedVersion                       uint64
		droppedRegions, savedRegions, expectedRegions string
	}{
		{otherID, 0, "a b c", "a b c d", "a b c"}, {otherID, 0, "a b c", "", "a b c"}, {otherID, 0, "a b c", "b c d", "b c d"},
		{savedID, 0, "a b c d", "a b c", "a b c"}, {savedID, 0, "a b c", "b c d", "a b c"}, {savedID, 0, "", "b c d", "b c d"},
		{savedID, 1, "a b c", "b c d", "b c d"},
	} {
		dropped := &shard.Config{Id: test.droppedID, Name: []byte("s"), Settings: &shard.Settings{AllowedRegions: strings.Fields(test.droppedRegions)}}
		saved := &shard.Config{Id: savedID, Name: []byte("s"), Settings: &shard.Settings{AllowedRegions: strings.Fields(test.savedRegions), DropTimestampMs: 1000, Version: test.savedVersion}}
		record, err := BuildSavedReservation(&Record{Version: 1, Placeholder: encodePlaceholder(dropped)}, saved, false)
		if err != nil {
			t.Fatal(err)
		}
		reserved, err := decodeRecordedShard(record)
		if actual := reserved.Settings.GetAllowedRegions(); err != nil || !slices.Equal(actual, strings.Fields(test.expectedRegions)) {
			t.Errorf("%+v: the reservation has the regions %q with the error %v", test, actual, err)
		}
	}
}
