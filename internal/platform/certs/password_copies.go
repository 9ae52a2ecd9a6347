package certs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// passwordCopies lists the files that repeat a password file of AuthorityDirectory.
var passwordCopies = []struct{ role, name string }{
	{NodeDirectory, adminPasswordFile}, {AdminDirectory, adminPasswordFile}, {NodeDirectory, clientPasswordFile}, {ClientDirectory, clientPasswordFile},
	{NodeDirectory, monitorPasswordFile}, {MonitorDirectory, monitorPasswordFile},
}

// checkPasswordCopies fails if a role has other passwords than those in files, which are the authority's by name.
// Overwriting that copy could bring back a password that the operator has replaced.
func checkPasswordCopies(directory string, files map[string][]byte) error {
	for _, copied := range passwordCopies {
		path, authorityPath := filepath.Join(directory, copied.role, copied.name), filepath.Join(directory, AuthorityDirectory, copied.name)
		expected, isChecked := files[copied.name]
		if isChecked && len(splitPasswords(expected)) == 0 {
			return fmt.Errorf("%s is empty: expected a password", authorityPath)
		}
		content, err := os.ReadFile(path)
		if !isChecked || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if copied.role == ClientDirectory {
			expected = selectNewestPassword(expected)
		}
		if !slices.Equal(splitPasswords(content), splitPasswords(expected)) {
			return fmt.Errorf("%s differs from %s, so nothing was changed: write the current password to both", path, authorityPath)
		}
	}
	return nil
}
