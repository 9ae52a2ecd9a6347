package docs

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const (
	bugDirectory = "journal/bugs/"
	bugIndexPath = bugDirectory + "README.md"
)

var (
	shouldUpdate = flag.Bool("update", false, "rewrite "+bugIndexPath)

	bugHeaderPattern = regexp.MustCompile(`^# (.+)\n+Status: (open|partly fixed|fixed|documented limit)`)
)

// bugEntry describes the file journal/bugs/AREA/NAME.md.
type bugEntry struct {
	path, area, title, status string
}

func (e bugEntry) isOpen() bool {
	return e.status == "open" || e.status == "partly fixed"
}

func (e bugEntry) formatLink() string {
	return fmt.Sprintf("[%s](%s)", e.title, strings.TrimPrefix(e.path, bugDirectory))
}

// readBugEntries returns all entries, ordered by area and name.
func readBugEntries(t *testing.T) (entries []bugEntry) {
	t.Helper()
	entryPaths, err := fs.Glob(repository, bugDirectory+"*/*.md")
	if err != nil || len(entryPaths) == 0 {
		t.Fatalf("found %d entries in %s: %v", len(entryPaths), bugDirectory, err)
	}
	for _, entryPath := range entryPaths {
		header := bugHeaderPattern.FindStringSubmatch(readFile(t, entryPath))
		if header == nil {
			t.Fatalf("the start of %s does not match %s", entryPath, bugHeaderPattern)
		}
		entries = append(entries, bugEntry{path: entryPath, area: path.Base(path.Dir(entryPath)), title: header[1], status: header[2]})
	}
	return entries
}

func readFile(t *testing.T, filePath string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, filePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func formatBugIndex(entries []bugEntry) string {
	var openRows, closedSections strings.Builder
	previousArea := ""
	for _, entry := range entries {
		if entry.isOpen() {
			fmt.Fprintf(&openRows, "| %s | %s | %s |\n", entry.area, entry.formatLink(), entry.status)
			continue
		}
		if entry.area != previousArea {
			fmt.Fprintf(&closedSections, "\n### %s\n\n", entry.area)
			previousArea = entry.area
		}
		fmt.Fprintf(&closedSections, "- %s\n", entry.formatLink())
	}
	return "# Bugs\n\n`go test ./test/docs -update` generates this index from each entry's title and status.\n\n" +
		"## Open\n\n| Area | Entry | Status |\n| --- | --- | --- |\n" + openRows.String() + "\n## Closed\n" + closedSections.String()
}

func TestBugIndexIsCurrent(t *testing.T) {
	expected := formatBugIndex(readBugEntries(t))
	if *shouldUpdate {
		if err := os.WriteFile(path.Join(repositoryRoot, bugIndexPath), []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if readFile(t, bugIndexPath) != expected {
		t.Errorf("%s is outdated: run `go test ./test/docs -update`", bugIndexPath)
	}
}
