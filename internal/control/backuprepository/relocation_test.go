package backuprepository

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sunkv/internal/platform/objectstore"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMoveEncryptsAnUnencryptedLayerOnce(t *testing.T) {
	const value = "the value of a restricted shard"
	directory, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	keyFile, fingerprint, err := GenerateKey()
	requireSuccess(t, errors.Join(err, os.WriteFile(keyPath, []byte(keyFile), 0o600)))
	t.Setenv(KeyFileVariable, keyPath)
	cipher, err := LoadCipher(fingerprint)
	requireSuccess(t, err)
	encrypted, err := Open("file://"+directory, cipher)
	requireSuccess(t, err)
	unencrypted, key := encrypted.withoutCipher(), NewKey("partition", FormatID(1), "layer")
	_, err = unencrypted.writeObject(t.Context(), key, 0, func(output io.Writer) error { _, err := io.WriteString(output, value); return err })
	requireSuccess(t, err)
	for moveCount := 1; moveCount <= 2; moveCount++ {
		copyKey := FormatCopyKey("partition", key, "a", moveCount)
		for range 2 { // The repetition only verifies the copy.
			requireSuccess(t, encrypted.CopyLayer(t.Context(), &Layer{Key: key}, encrypted, copyKey, func(output io.Writer) io.Writer { return output }))
		}
		key = copyKey
		stored, err := os.ReadFile(filepath.Join(directory, key))
		requireSuccess(t, err)
		input, err := unencrypted.openObject(t.Context(), key)
		requireSuccess(t, err)
		content, err := io.ReadAll(input)
		requireSuccess(t, errors.Join(err, input.Close()))
		if string(content) != value || bytes.Contains(stored, []byte(value)) {
			t.Errorf("copy %d stores %.60q and yields %.60q, expected it to encrypt %q", moveCount, stored, content, value)
		}
	}
	t.Setenv(KeyFileVariable, "")
	if _, err := unencrypted.openObject(t.Context(), key); !errors.Is(err, objectstore.ErrConfiguration) {
		t.Errorf("opening the copy without a key = %v, expected %v", err, objectstore.ErrConfiguration)
	}
}

func TestDeletionsKeepTheLatestCopyOfALayer(t *testing.T) {
	const directory = "namespace/partition-0"
	id := FormatID(1)
	original, unknown := NewKey(directory, id, "layer"), NewKey(directory, id, "layer")
	first, third := FormatCopyKey(directory, original, "a", 1), FormatCopyKey(directory, original, "b", 3)
	for name, test := range map[string]struct {
		namedKey     string
		expectedKeys []string
	}{
		"a layer protects its later copies": {original, []string{original, first, third}},
		"a copy protects no earlier one":    {third, []string{third}},
	} {
		t.Run(name, func(t *testing.T) {
			repository, err := Open("file://"+t.TempDir(), Cipher{})
			requireSuccess(t, err)
			for _, key := range []string{original, unknown, first, third} {
				requireSuccess(t, repository.WriteMarker(t.Context(), key))
			}
			references := map[string]bool{}
			requireSuccess(t, repository.WriteMessage(t.Context(), "other/manifest", &Manifest{Shards: []*Shard{{Layers: []*Layer{{Key: test.namedKey}}}}}))
			requireSuccess(t, repository.AddReferences(t.Context(), "other/manifest", references))
			requireSuccess(t, repository.DeleteUnreferenced(t.Context(), directory, id, references))
			sizes, err := repository.ListObjects(t.Context(), directory)
			if actual := slices.Sorted(maps.Keys(sizes)); err != nil || !slices.Equal(actual, slices.Sorted(slices.Values(test.expectedKeys))) {
				t.Errorf("the objects are %q, %v, expected %q", actual, err, test.expectedKeys)
			}
		})
	}
}
