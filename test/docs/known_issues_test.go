package docs

import (
	"bytes"
	"errors"
	"io/fs"
	"regexp"
	"testing"
)

func TestReadmeListsExactlyTheOpenBugs(t *testing.T) {
	readme, readmeErr := fs.ReadFile(repository, "README.md")
	entryPaths, globErr := fs.Glob(repository, "journal/bug-*.md")
	if err := errors.Join(readmeErr, globErr); err != nil {
		t.Fatal(err)
	}
	openPattern := regexp.MustCompile(`(?m)^Status: (open|partly fixed)`)
	for _, entryPath := range entryPaths {
		entry, err := fs.ReadFile(repository, entryPath)
		if err != nil {
			t.Fatal(err)
		}
		if isOpen, isListed := openPattern.Match(entry), bytes.Contains(readme, []byte(entryPath)); isOpen != isListed {
			t.Errorf("%s is open: %v, and README.md lists it: %v", entryPath, isOpen, isListed)
		}
	}
}
