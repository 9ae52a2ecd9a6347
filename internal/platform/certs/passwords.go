package certs

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// maxPasswordCount is the current password, and the previous one during a rotation.
const maxPasswordCount = 2

// PasswordFile holds the passwords of a file with one on each line. It is safe for concurrent use.
type PasswordFile struct {
	path   string
	hashes atomic.Pointer[[][sha256.Size]byte]
}

// splitPasswords returns the lines of content that are not blank, without surrounding white space.
func splitPasswords(content []byte) (passwords []string) {
	for line := range strings.Lines(string(content)) {
		if password := strings.TrimSpace(line); password != "" {
			passwords = append(passwords, password)
		}
	}
	return passwords
}

// Reload reads the file again. After an error, the earlier passwords stay valid.
func (f *PasswordFile) Reload() (isChanged bool, err error) {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return false, err
	}
	var hashes [][sha256.Size]byte
	for _, password := range splitPasswords(content) {
		hashes = append(hashes, sha256.Sum256([]byte(password)))
	}
	if len(hashes) == 0 || len(hashes) > maxPasswordCount {
		return false, fmt.Errorf("%s has %d passwords: expected 1 or %d, one on each line", f.path, len(hashes), maxPasswordCount)
	}
	previous := f.hashes.Swap(&hashes)
	return previous == nil || !slices.Equal(*previous, hashes), nil
}

// Count returns the number of valid passwords.
func (f *PasswordFile) Count() int { return len(*f.hashes.Load()) }

// Accepts reports whether password is valid, in a time that does not depend on the valid ones.
func (f *PasswordFile) Accepts(password []byte) bool {
	received, matchCount := sha256.Sum256(password), 0
	for _, expected := range *f.hashes.Load() {
		matchCount += subtle.ConstantTimeCompare(expected[:], received[:])
	}
	return matchCount > 0
}

// selectNewestPassword returns the content of the client's password file for that of a node.
func selectNewestPassword(content []byte) []byte {
	first, _, _ := bytes.Cut(bytes.TrimSpace(content), []byte("\n"))
	return slices.Concat(first, []byte("\n"))
}

// AddClientPassword starts a rotation in a directory that Generate wrote: clients get a new password, and nodes get both.
func AddClientPassword(directory string) error {
	return editClientPasswords(directory, func(content []byte) ([]byte, error) {
		if len(splitPasswords(content)) >= maxPasswordCount {
			return nil, fmt.Errorf("%s already has %d client passwords: finish that rotation first", directory, maxPasswordCount)
		}
		return append([]byte(rand.Text()+"\n"), content...), nil
	})
}

// RetireClientPassword finishes a rotation: only the newest password remains.
func RetireClientPassword(directory string) error {
	return editClientPasswords(directory, func(content []byte) ([]byte, error) { return selectNewestPassword(content), nil })
}

func editClientPasswords(directory string, edit func(content []byte) ([]byte, error)) error {
	files, err := readFiles(filepath.Join(directory, AuthorityDirectory), clientPasswordFile)
	if err != nil {
		return fmt.Errorf("%w: expected a directory that `sunkv certs` wrote", err)
	}
	if err := checkPasswordCopies(directory, files); err != nil {
		return err
	}
	content, err := edit(files[clientPasswordFile])
	if err != nil {
		return err
	}
	return writeClientPasswords(directory, content)
}

func writeClientPasswords(directory string, content []byte) error {
	writeFile := func(role string, content []byte) error {
		return writeFiles(filepath.Join(directory, role), map[string][]byte{clientPasswordFile: content}, clientPasswordFile)
	}
	return errors.Join(writeFile(AuthorityDirectory, content), writeFile(NodeDirectory, content), writeFile(ClientDirectory, selectNewestPassword(content)))
}
