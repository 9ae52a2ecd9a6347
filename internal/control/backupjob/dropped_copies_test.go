package backupjob

import (
	"bytes"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
)

func TestDroppedCopyMovesToARegionThatAllItsSourcesAllow(t *testing.T) {
	for _, test := range []struct {
		originalRegions, directRegions, savedRegion, expectedRegion string
		expectsTarget                                               bool
	}{
		{"a b c", "", "", "a", true},
		{"a b c", "c d e", "", "c", true},
		{"a b c", "c d e", "a", "c", true},
		{"a b c", "c d e", "c", "", false},
		{"a b c", "d e f", "a", "", true},
	} {
		relocation := &partitionRelocation{
			execution:     &execution{task: &Task{}, request: &adminapi.BackupRequest{}},
			sourceRegions: map[string][]string{"original": strings.Fields(test.originalRegions), "direct": strings.Fields(test.directRegions)},
		}
		header := &backupfile.Header{Name: []byte("copy"), SourceNames: bytes.Fields([]byte("original direct"))}
		target := relocation.findSourceTarget(&backuprepository.Shard{Header: header, Region: test.savedRegion})
		if (target != nil) != test.expectsTarget || target.GetRegion() != test.expectedRegion {
			t.Errorf("%+v: the target is %v", test, target)
		}
	}
}
