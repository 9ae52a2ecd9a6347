// Package mutation shows that the tests depend on each rule of docs/internals/leases.md. It removes one rule at a time with the
// -overlay flag of the go command, so the product has no switch that turns a rule off.
package mutation

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/testing/overlay"
)

var (
	runsSchedules = flag.Bool("mutate", false, "build each mutant, and require its scripted schedule to fail")
	seedCount     = flag.Uint64("mutation-seed-count", 0, "build each safety mutant, and require one of this many simulator seeds to fail")
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed of -mutation-seed-count")
)

const repositoryRoot, simulatorPackage = "../..", "./internal/testing/simulator"

// patch replaces text that occurs exactly once in a file, which is named relative to the directory internal.
type patch struct {
	file, original, replacement string
}

// mutation removes one rule, and any other guard that would hide the removal.
type mutation struct {
	name string
	// test passes on the product and fails on the mutant. It is in test/protocol, unless it starts with "PACKAGE:".
	test string
	// failure is a regular expression that the output of the failed test must match.
	failure string
	patches []patch
}

// writeOverlay returns the path of a file for the -overlay flag.
func writeOverlay(t *testing.T, patches []patch) string {
	var converted []overlay.Patch
	for _, p := range patches {
		converted = append(converted, overlay.Patch{Path: p.file, Original: p.original, Replacement: p.replacement})
	}
	return overlay.WriteFile(t, filepath.Join(repositoryRoot, "internal"), converted)
}

// splitTest returns the package of m.test, relative to the repository, and the test's name.
func (m mutation) splitTest() (packagePath, test string) {
	if directory, test, hasDirectory := strings.Cut(m.test, ":"); hasDirectory {
		return "./" + directory, test
	}
	return "./test/protocol", m.test
}

// expectFailure runs go test with arguments on a mutant, and requires a failed test whose output matches failure.
func expectFailure(t *testing.T, cache *buildCache, overlayPath, failure string, arguments ...string) {
	arguments = slices.Concat([]string{"test", "-overlay", overlayPath, "-timeout=0"}, buildFlags, arguments)
	output, err := newGoCommand(t, cache.createLinkedCopy(t), arguments).CombinedOutput()
	match := regexp.MustCompile(`.*(` + failure + `).*`).Find(output)
	if err == nil || match == nil || !strings.Contains(string(output), "--- FAIL") {
		t.Fatalf("the mutant survived, or failed without %q (error: %v):\n%s", failure, err, output)
	}
	t.Logf("%s", match)
}

// TestMutations always checks that the patches apply and their tests exist. It builds the mutants only if a flag asks for that.
func TestMutations(t *testing.T) {
	packagePaths := []string{simulatorPackage}
	for _, m := range mutations {
		packagePath, _ := m.splitTest()
		packagePaths = append(packagePaths, packagePath)
	}
	cache := newBuildCache(t, packagePaths)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlayPath, sourceHash := writeOverlay(t, m.patches), m.hashSources(t)
			if *runsSchedules {
				if isRecordedAsCaught(sourceHash) {
					t.Skip("an earlier run caught this mutant in the same files")
				}
				t.Parallel()
				packagePath, test := m.splitTest()
				expectFailure(t, cache, overlayPath, m.failure, packagePath, "-run=^"+test+"$")
				recordAsCaught(t, sourceHash)
			}
			if *seedCount > 0 && m.failure != outage && m.failure != needlessWork {
				expectFailure(t, cache, overlayPath, simulatorViolation, simulatorPackage, "-run=TestSeeds", "-max-failures=1",
					"-failure-pattern="+simulatorViolation, fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-seed-count=", *seedCount))
			}
		})
	}
}
