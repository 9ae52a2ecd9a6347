package backupfile

import (
	"errors"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path, atomically and durably, by the sections that fill writes. Only its owner can
// read it. After a crash, a file that ends in ".partial" may remain beside it.
//
// A backup that lacks a shard never replaces a file, which may have that shard. It gets the suffix ".incomplete" instead.
func WriteFile(path string, fill func(*Writer) error) (writtenPath string, err error) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return "", err
	}
	writer := NewWriter(file)
	if err = fill(writer); err == nil {
		err = errors.Join(writer.WriteTrailer(), file.Sync())
	}
	if _, statErr := os.Stat(path); statErr == nil && writer.isIncomplete {
		path += ".incomplete"
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	return path, errors.Join(directory.Sync(), directory.Close())
}
