package pebblestore

import (
	"math/rand/v2"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestEarlyKeysFaultInOneSmallIndexPageEach(t *testing.T) {
	const keyCount = 100
	table, err := newCacheTable(1 << 30)
	check(t, err)
	defer func() { check(t, table.close()) }()
	random := rand.New(rand.NewPCG(1, 1))
	for range keyCount {
		table.set(random.Uint64(), 0, []byte("key"), nil, true)
	}
	pageFlags := make([]byte, len(table.index)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&table.index[0])), uintptr(len(table.index)), uintptr(unsafe.Pointer(&pageFlags[0])))
	if errno != 0 {
		t.Fatalf("mincore: %v", errno)
	}
	residentCount := 0
	for _, flags := range pageFlags {
		residentCount += int(flags & 1)
	}
	if residentCount > keyCount {
		t.Errorf("%d keys made %d pages of the index resident, expected at most one each", keyCount, residentCount)
	}
}
