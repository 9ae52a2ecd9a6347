// Package docs checks that references to the documentation and the journal resolve.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const repositoryRoot = "../.."

var (
	repository = os.DirFS(repositoryRoot)

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // A target with a colon is a URL.
	citationPattern    = regexp.MustCompile(`(?:^|[^\w/]|\.\./)((?:docs|journal)/[\w/-]+\.\w+(?:#[\w-]+)?)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)

	sourceExtensions   = []string{".md", ".go", ".proto", ".js", ".py", ".sh", ".yml", ".service"}
	ignoredDirectories = []string{".git", "bin", "node_modules", "testdata"}
)

// isResolvable reports whether filePath exists and, unless anchor is empty, has a heading with that anchor.
func isResolvable(files fs.FS, filePath, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(files, filePath)
		return err == nil
	}
	content, err := fs.ReadFile(files, filePath)
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(content), ""), -1)
	return err == nil && slices.ContainsFunc(headings, func(match []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

// findBrokenReferences returns "FILE: TARGET" for each relative Markdown link, and each path cited from the root, that does not resolve.
func findBrokenReferences(t *testing.T, files fs.FS) (brokenReferences []string) {
	t.Helper()
	checkReferences := func(filePath, baseDirectory string, matches [][]string) {
		for _, match := range matches {
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			targetPath := path.Join(baseDirectory, relativePath)
			if relativePath == "" {
				targetPath = filePath
			}
			if !isResolvable(files, targetPath, anchor) {
				brokenReferences = append(brokenReferences, filePath+": "+match[1])
			}
		}
	}
	err := fs.WalkDir(files, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains(ignoredDirectories, entry.Name()) || filePath == "test/docs"):
			return fs.SkipDir
		case !slices.Contains(sourceExtensions, path.Ext(filePath)):
			return nil
		}
		content, err := fs.ReadFile(files, filePath)
		checkReferences(filePath, ".", citationPattern.FindAllStringSubmatch(string(content), -1))
		if path.Ext(filePath) == ".md" {
			prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(string(content), ""), "")
			checkReferences(filePath, path.Dir(filePath), linkPattern.FindAllStringSubmatch(prose, -1))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return brokenReferences
}

func TestReferencesResolve(t *testing.T) {
	for _, reference := range findBrokenReferences(t, repository) {
		t.Errorf("%s does not resolve", reference)
	}
}

func TestBrokenReferencesAreFound(t *testing.T) {
	actual := findBrokenReferences(t, fstest.MapFS{
		"docs/a.md": {Data: []byte("# A `node's` life\n[a](#a-nodes-life) [b](a.md#absent) [c](b.md) [d](../main.go) [e](https://example.com) `f[0](x)`")},
		"main.go":   {Data: []byte("// See docs/a.md and journal/absent.md.")},
	})
	expected := []string{"docs/a.md: a.md#absent", "docs/a.md: b.md", "main.go: journal/absent.md"}
	if !slices.Equal(actual, expected) {
		t.Errorf("broken references are %q, expected %q", actual, expected)
	}
}
