package docs

import (
	"errors"
	"io/fs"
	"path"
	"regexp"
	"testing"
)

func TestJournalIndexListsEveryEntry(t *testing.T) {
	index, indexErr := fs.ReadFile(repository, "journal/README.md")
	entryPaths, globErr := fs.Glob(repository, "journal/*.md")
	if err := errors.Join(indexErr, globErr); err != nil {
		t.Fatal(err)
	}
	for _, entryPath := range entryPaths {
		name := path.Base(entryPath)
		rowPattern := regexp.MustCompile(`(?m)^\| \[[^|]+\]\(` + regexp.QuoteMeta(name) + `\) \| (Current \||(Partly superseded|Superseded) by \[)`)
		if rowCount := len(rowPattern.FindAll(index, -1)); rowCount != 1 && name != "README.md" {
			t.Errorf("journal/README.md has %d rows with a status for %s, expected 1", rowCount, name)
		}
	}
}
