package mutation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

var recordDirectory = flag.String("record-directory", "",
	"absolute `path` of a directory that records the mutants which -mutate has caught; those are skipped until a patched file or the test's file changes")

// hashSources returns a hash of m, of the files that it patches and of the file that declares its test.
func (m mutation) hashSources(t *testing.T) string {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q", m)
	for _, p := range m.patches {
		hash.Write(readFile(t, filepath.Join(repositoryRoot, "internal", p.file)))
	}
	packagePath, test := m.splitTest()
	testPaths, err := filepath.Glob(filepath.Join(repositoryRoot, packagePath, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range testPaths {
		if content := readFile(t, path); bytes.Contains(content, []byte("func "+test+"(")) {
			hash.Write(content)
			return fmt.Sprintf("%x", hash.Sum(nil))
		}
	}
	t.Fatalf("%s does not declare %s", packagePath, test)
	return ""
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func isRecordedAsCaught(sourceHash string) bool {
	_, err := os.Stat(filepath.Join(*recordDirectory, sourceHash))
	return *recordDirectory != "" && err == nil
}

func recordAsCaught(t *testing.T, sourceHash string) {
	if *recordDirectory == "" {
		return
	}
	if err := errors.Join(os.MkdirAll(*recordDirectory, 0o700), os.WriteFile(filepath.Join(*recordDirectory, sourceHash), nil, 0o600)); err != nil {
		t.Error(err)
	}
}
