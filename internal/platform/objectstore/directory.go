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
)

// uploadInfix separates the key from a random suffix in the name of an unfinished file.
const uploadInfix = ".partial-"

// directoryStore has one file per object, which only its owner can read.
type directoryStore struct{ root string }

func (s directoryStore) Put(_ context.Context, key string, content io.Reader) error {
	target := filepath.Join(s.root, key)
	if err := createDirectory(filepath.Dir(target)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(target), filepath.Base(target)+uploadInfix)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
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

func (s directoryStore) Open(_ context.Context, key string) (io.ReadCloser, error) {
	file, err := os.OpenInRoot(s.root, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	}
	return file, err
}

func (s directoryStore) List(_ context.Context, directory string) (map[string]int64, error) {
	entries, err := os.ReadDir(filepath.Join(s.root, directory))
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); ignoreAbsence(err) != nil {
			return nil, err
		} else if err == nil && !entry.IsDir() && !strings.Contains(entry.Name(), uploadInfix) {
			sizes[path.Join(directory, entry.Name())] = info.Size()
		}
	}
	return sizes, ignoreAbsence(err)
}

func (s directoryStore) Delete(_ context.Context, key string) error {
	return ignoreAbsence(os.Remove(filepath.Join(s.root, key)))
}

func (s directoryStore) AbortUploads(ctx context.Context, directory string, isAbandoned func(string) bool) error {
	entries, err := os.ReadDir(filepath.Join(s.root, directory))
	for _, entry := range entries {
		name := path.Join(directory, entry.Name())
		if key, _, isUpload := strings.Cut(name, uploadInfix); isUpload && isAbandoned(key) {
			err = errors.Join(err, s.Delete(ctx, name))
		}
	}
	return ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
