package sharedmemory

import (
	"fmt"
	"os"
)

func findDirectory() (string, error) { return fmt.Sprint("/dev/shm/sunkv-", os.Getuid()), nil }
