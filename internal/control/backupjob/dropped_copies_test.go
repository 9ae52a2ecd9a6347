package backupjob

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/shard"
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
		target := relocation.findTarget(&backuprepository.Shard{Header: header, Region: test.savedRegion, Layers: []*backuprepository.Layer{{}}})
		if (target != nil) != test.expectsTarget || target.GetRegion() != test.expectedRegion {
			t.Errorf("%+v: the target is %v", test, target)
		}
	}
}

func TestMoveOfADroppedCopyFollowsAllItsRestrictions(t *testing.T) {
	const copyID = 1
	// ownRegions are those in the copy's backup, and lastRegions those that it had at its drop.
	for _, test := range []struct{ ownRegions, lastRegions, savedRegion, expectedRegion, expectedRegions string }{
		{"", "", "", "c", "c d e"},
		{"a d f", "a d f", "a", "d", "a d f"},
		{"", "a d f", "", "d", "a d f"},
		{"b c d", "a e f", "c", "e", "a e f"},
		{"", "a b f", "", "a", "a b f"},
	} {
		relocation := &partitionRelocation{
			execution:     &execution{task: &Task{}, request: &adminapi.BackupRequest{}},
			sourceRegions: map[string][]string{"original": strings.Fields("a b c d e"), "direct": strings.Fields("c d e f")},
			shardsByName:  map[string]*backuprepository.Shard{},
		}
		origin := &shard.Origin{ShardId: copyID}
		if regions := strings.Fields(test.lastRegions); len(regions) > 0 {
			relocation.shardsByName["copy"] = &backuprepository.Shard{Header: &backupfile.Header{Origin: origin, AllowedRegions: regions}, Region: regions[0]}
		}
		header := &backupfile.Header{Name: []byte("copy"), Origin: origin, AllowedRegions: strings.Fields(test.ownRegions), SourceNames: bytes.Fields([]byte("original direct"))}
		target := relocation.findTarget(&backuprepository.Shard{Header: header, Region: test.savedRegion, Layers: []*backuprepository.Layer{{}}})
		if !slices.Equal(target.GetHeader().GetAllowedRegions(), strings.Fields(test.expectedRegions)) || target.Region != test.expectedRegion {
			t.Errorf("%+v: the target is %v", test, target)
		}
	}
}
