// Package overlay builds variants of the product without touching the source tree.
package overlay

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Patch replaces text that occurs exactly once in the file at Path.
type Patch struct {
	Path, Original, Replacement string
}

// WriteFile returns the path of a file for the -overlay flag of the go command. The patches' paths are relative to directory.
func WriteFile(t testing.TB, directory string, patches []Patch) string {
	patchedPaths := make(map[string]string)
	for _, patch := range patches {
		sourcePath, err := filepath.Abs(filepath.Join(directory, patch.Path))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(patchedPaths[sourcePath], sourcePath))
		if matchCount := strings.Count(string(source), patch.Original); err != nil || matchCount != 1 {
			t.Fatalf("%s contains %q %d times, expected once (error: %v)", patch.Path, patch.Original, matchCount, err)
		}
		patchedPaths[sourcePath] = writeTemporaryFile(t, "patched.go", []byte(strings.Replace(string(source), patch.Original, patch.Replacement, 1)))
	}
	content, err := json.Marshal(map[string]any{"Replace": patchedPaths})
	if err != nil {
		t.Fatal(err)
	}
	return writeTemporaryFile(t, "overlay.json", content)
}

func writeTemporaryFile(t testing.TB, name string, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
