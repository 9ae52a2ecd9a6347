package pebblestore

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// SharedPermissions are the mode bits that give access to users other than the owner.
const SharedPermissions = 0o077

// storeFilePattern matches the names of a store's files. Its directory may hold others.
var storeFilePattern = regexp.MustCompile(`^(\d+\.(sst|wal|log)|(MANIFEST|OPTIONS)-\d+|marker\..+|.+\.dbtmp|LOCK|` + incomingDirectory + `)$`)

// RestrictPermissions removes SharedPermissions from the existing files of the store in directory.
func RestrictPermissions(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Type() == fs.ModeSymlink || !storeFilePattern.MatchString(entry.Name()) {
			continue
		}
		info, err := entry.Info()
		if err == nil && info.Mode()&SharedPermissions != 0 {
			err = os.Chmod(filepath.Join(directory, entry.Name()), info.Mode()&^SharedPermissions)
		}
		if err != nil && !os.IsNotExist(err) {
			return fmt.Errorf("make the store's files private, which requires that this user owns them: %w", err)
		}
	}
	return nil
}
