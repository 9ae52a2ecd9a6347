package sharedmemory

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// findDirectory includes the kernel's boot id in the name, because macOS has no file system that a reboot empties.
func findDirectory() (string, error) {
	session, err := unix.Sysctl("kern.bootsessionuuid")
	return filepath.Join(os.TempDir(), fmt.Sprint("sunkv-", os.Getuid(), "-", session)), err
}
