package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"
)

const copyAttemptCount = 5

func (c *Cluster) startWipe(target target, _ float64) (undoFunc, error) {
	node := target.supervisors[0]
	node.kill()
	if err := os.RemoveAll(node.dataDirectory); err != nil {
		node.restart()
		return nil, err
	}
	return func() error { node.restart(); return nil }, nil
}

// startRollback copies the data directory while the node is stopped, so the copy is what a crash would have left.
func (c *Cluster) startRollback(target target, _ float64) (undoFunc, error) {
	node := target.supervisors[0]
	copyDirectory, err := os.MkdirTemp(c.options.Directory, node.node.Name+".rollback-")
	if err != nil {
		return nil, err
	}
	node.pause()
	err = copyUnchangedDirectory(copyDirectory, node.dataDirectory)
	node.resume()
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(copyDirectory))
	}
	return func() error {
		node.kill()
		defer node.restart()
		if err := os.RemoveAll(node.dataDirectory); err != nil {
			return err
		}
		return os.Rename(copyDirectory, node.dataDirectory)
	}, nil
}

// copyUnchangedDirectory repeats the copy until source did not change during it. SIGSTOP is asynchronous, and system
// calls in progress still complete.
func copyUnchangedDirectory(destination, source string) (err error) {
	for range copyAttemptCount {
		time.Sleep(10 * time.Millisecond)
		before := listFileVersions(source)
		if err := os.RemoveAll(destination); err != nil {
			return err
		}
		err = os.CopyFS(destination, os.DirFS(source))
		if maps.Equal(before, listFileVersions(source)) {
			return err
		}
	}
	return fmt.Errorf("%s changed during each of %d copies", source, copyAttemptCount)
}

type fileVersion struct{ size, modifiedUnixNano int64 }

// listFileVersions omits files that vanish during the listing.
func listFileVersions(directory string) map[string]fileVersion {
	versions := map[string]fileVersion{}
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, _ error) error {
		if info != nil {
			versions[path] = fileVersion{info.Size(), info.ModTime().UnixNano()}
		}
		return nil
	})
	return versions
}
