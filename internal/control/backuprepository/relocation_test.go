package backuprepository

import (
	"maps"
	"slices"
	"testing"
)

func TestDeletionsKeepTheLatestCopyOfALayer(t *testing.T) {
	const directory = "namespace/partition-0"
	id := FormatID(1)
	original, unknown := NewKey(directory, id, "layer"), NewKey(directory, id, "layer")
	first, third := FormatCopyKey(directory, original, "a", 1), FormatCopyKey(directory, original, "b", 3)
	for name, test := range map[string]struct {
		namedKey     string
		isOwned      bool
		expectedKeys []string
	}{
		"the owner keeps the copies of another destination's moves": {original, true, []string{original, first, third}},
		"the owner deletes what it has moved":                       {third, true, []string{third}},
		"another destination deletes only what it has moved":        {first, false, []string{unknown, first, third}},
		"another destination keeps a layer without a named copy":    {original, false, []string{unknown, original, first, third}},
	} {
		t.Run(name, func(t *testing.T) {
			repository, err := Open("file://"+t.TempDir(), Cipher{})
			requireSuccess := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			requireSuccess(err)
			for _, key := range []string{original, unknown, first, third} {
				requireSuccess(repository.WriteMarker(t.Context(), key))
			}
			references := map[string]bool{}
			requireSuccess(repository.WriteMessage(t.Context(), "other/manifest", &Manifest{Shards: []*Shard{{Layers: []*Layer{{Key: test.namedKey}}}}}))
			requireSuccess(repository.AddReferences(t.Context(), "other/manifest", references))
			if test.isOwned {
				requireSuccess(repository.DeleteUnreferenced(t.Context(), directory, id, references))
			} else {
				requireSuccess(repository.DeleteMovedLayers(t.Context(), directory, references))
			}
			sizes, err := repository.ListObjects(t.Context(), directory)
			if actual := slices.Sorted(maps.Keys(sizes)); err != nil || !slices.Equal(actual, slices.Sorted(slices.Values(test.expectedKeys))) {
				t.Errorf("the objects are %q, %v, expected %q", actual, err, test.expectedKeys)
			}
		})
	}
}
