package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

const (
	// uploadInfix separates the key from a random suffix in the name of an unfinished file.
	uploadInfix = ".partial-"
	// fileTimeout bounds one call to the file system. The sync of a file gets two, and one more for each syncBytesPerTimeout.
	fileTimeout, syncBytesPerTimeout = 30 * time.Second, 16 << 20
)

// directoryStore has one file per object, which only its owner can read.
type directoryStore struct {
	root    string
	timeout time.Duration
}

func (s directoryStore) Put(ctx context.Context, key string, content io.Reader, _ uint64) error {
	return s.runWithWatchdog(ctx, func(w watchdog) error { return writeFile(filepath.Join(s.root, key), content, w) })
}

func writeFile(target string, content io.Reader, w watchdog) error {
	if err := createDirectory(filepath.Dir(target)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(target), filepath.Base(target)+uploadInfix)
	if err != nil {
		return err
	}
	byteCount, err := io.Copy(file, unwatchedReader{Reader: content, watchdog: w})
	if err == nil {
		w.timer.Reset(w.timeout * time.Duration(2+byteCount/syncBytesPerTimeout))
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(filepath.Dir(target))
}

// createDirectory is a durable os.MkdirAll.
func createDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(directory))
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s directoryStore) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	return s.newWatchedReader(ctx, func(output io.Writer) error {
		file, err := os.OpenInRoot(s.root, key)
		if errors.Is(err, fs.ErrNotExist) {
			return ErrNotFound
		} else if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(output, file)
		return err
	}), nil
}

// visitEntries calls visit for each entry of directory. The timeout applies to each call, and not to their sum.
func (s directoryStore) visitEntries(ctx context.Context, directory string, visit func(fs.DirEntry) error) error {
	return s.runWithWatchdog(ctx, func(w watchdog) error {
		const pageSize = 1000
		file, err := os.Open(filepath.Join(s.root, directory))
		if err != nil {
			return ignoreAbsence(err)
		}
		defer file.Close()
		for err == nil {
			var entries []fs.DirEntry
			entries, err = file.ReadDir(pageSize)
			for _, entry := range entries {
				w.reset()
				if err := ignoreAbsence(visit(entry)); err != nil {
					return err
				}
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}

func (s directoryStore) List(ctx context.Context, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	if err := s.visitEntries(ctx, directory, func(entry fs.DirEntry) error {
		info, err := entry.Info()
		if err == nil && !entry.IsDir() && !strings.Contains(entry.Name(), uploadInfix) {
			sizes[path.Join(directory, entry.Name())] = info.Size()
		}
		return err
	}); err != nil {
		return nil, err
	}
	return sizes, nil
}

func (s directoryStore) Delete(ctx context.Context, key string) error {
	return s.runWithWatchdog(ctx, func(watchdog) error {
		target := filepath.Join(s.root, key)
		if err := os.Remove(target); err != nil {
			return ignoreAbsence(err)
		}
		return syncDirectory(filepath.Dir(target))
	})
}

func (s directoryStore) AbortUploads(ctx context.Context, directory string, isAbandoned func(string) bool) error {
	return s.visitEntries(ctx, directory, func(entry fs.DirEntry) error {
		if key, _, isUpload := strings.Cut(path.Join(directory, entry.Name()), uploadInfix); isUpload && isAbandoned(key) {
			return os.Remove(filepath.Join(s.root, directory, entry.Name()))
		}
		return nil
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
