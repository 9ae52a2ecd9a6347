package mutation

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

// buildFlags are the same for the product and the mutants. Linking without debug information is faster.
var buildFlags = []string{"-vet=off", "-ldflags=-s -w"}

// buildCache is a temporary build cache with the unmodified packages. A mutant compiles about 60 MB that nothing uses again,
// so each gets hard links to this cache, and its additions are deleted with them.
type buildCache struct {
	directory string
	// fill builds the packages on its first call.
	fill func() ([]byte, error)
}

// newBuildCache returns a cache for the tests of packagePaths, which lasts until t and its subtests have ended.
func newBuildCache(t *testing.T, packagePaths []string) *buildCache {
	cache := &buildCache{directory: t.TempDir()}
	cache.fill = sync.OnceValues(func() ([]byte, error) {
		return newGoCommand(t, cache.directory, slices.Concat([]string{"test", "-exec=true"}, buildFlags, packagePaths)).CombinedOutput()
	})
	return cache
}

// createLinkedCopy returns a directory with the files of the cache, which is deleted when t ends.
func (c *buildCache) createLinkedCopy(t *testing.T) string {
	if output, err := c.fill(); err != nil {
		t.Fatalf("build the unmodified tests: %v\n%s", err, output)
	}
	directory := t.TempDir()
	if err := fs.WalkDir(os.DirFS(c.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(directory, path), 0o700)
		}
		return os.Link(filepath.Join(c.directory, path), filepath.Join(directory, path))
	}); err != nil {
		t.Fatal(err)
	}
	return directory
}

func newGoCommand(t *testing.T, cacheDirectory string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Env = repositoryRoot, append(os.Environ(), "GOCACHE="+cacheDirectory)
	return command
}
