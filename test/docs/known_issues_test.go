package docs

import (
	"strings"
	"testing"
)

func TestKnownIssuesListExactlyTheOpenBugs(t *testing.T) {
	knownIssues := readFile(t, "docs/known-issues.md")
	for _, entry := range readBugEntries(t) {
		if isListed := strings.Contains(knownIssues, entry.path); entry.isOpen() != isListed {
			t.Errorf("%s has the status %q, and docs/known-issues.md lists it: %v", entry.path, entry.status, isListed)
		}
	}
}
