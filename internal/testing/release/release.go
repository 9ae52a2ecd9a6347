// Package release builds the binaries of earlier releases from the Git history.
package release

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"sunkv/internal/version"
)

// Commits has the commit of each release, by the highest version that it supports.
var Commits = map[version.Number]string{2: "0cdcc34", 3: "50749f6", 4: "3fe0432", 5: "44e360f7", 6: "ddc51136"}

// PreviousCommit is the release that rolls to this code.
var PreviousCommit = Commits[version.Max-1]

// BuildBinary returns the binary of commit, for a test in a directory of test/. It builds each once, in bin/releases.
// Outside CI, it skips the test in a source tree without that part of the Git history.
func BuildBinary(t *testing.T, commit string) string {
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil && os.Getenv("SUNKV_REQUIRE_PROGRAMS") == "1" {
		t.Fatalf("the Git history lacks the commit %s: %v", commit, err)
	} else if err != nil {
		t.Skipf("needs the commit %s in the Git history: %v", commit, err)
	}
	binary, err := filepath.Abs("../../bin/releases/sunkv-" + commit)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(binary), 0o755)); err != nil {
		t.Fatal(err)
	}
	// Tests in other processes wait for one build.
	lockFile, err := os.Create(binary + ".lock")
	if err != nil {
		t.Fatal(err)
	}
	defer lockFile.Close()
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(binary); err != nil {
		compileCommit(t, commit, binary)
	}
	return binary
}

func compileCommit(t *testing.T, commit, binary string) {
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, commit},
		{"tar", "-x", "-f", archivePath, "-C", directory},
		// With -trimpath, the build cache does not depend on the temporary directory.
		{"go", "build", "-C", directory, "-trimpath", "-o", binary + ".partial", "./cmd/sunkv"},
		{"mv", binary + ".partial", binary},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "GOFLAGS=")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, bytes.TrimSpace(output))
		}
	}
}
