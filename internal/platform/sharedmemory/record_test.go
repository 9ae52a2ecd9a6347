package sharedmemory

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func openRecord(t *testing.T, directory, name string) *Record {
	t.Helper()
	record, err := openInDirectory(directory, name)
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func closeRecord(t *testing.T, record *Record) {
	t.Helper()
	if err := record.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestRecordHasOneHolderAndOutlivesIt(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "records")
	record := openRecord(t, directory, "a")
	record.Store(7, 42)
	record.StoreTime(8, 43)
	if _, err := openInDirectory(directory, "a"); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("a second Open returned %v, expected EWOULDBLOCK", err)
	}
	closeRecord(t, record)
	record = openRecord(t, directory, "a")
	defer closeRecord(t, record)
	if bootID, sequence := record.Load(); bootID != 7 || sequence != 42 {
		t.Errorf("Load returned %d and %d, expected 7 and 42", bootID, sequence)
	}
	if monotonicNs, unixNs := record.LoadTime(); monotonicNs != 8 || unixNs != 43 {
		t.Errorf("LoadTime returned %d and %d, expected 8 and 43", monotonicNs, unixNs)
	}
}

func TestOpenRefusesWorldWritableDirectory(t *testing.T) {
	directory := t.TempDir()
	if err := os.Chmod(directory, 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := openInDirectory(directory, "a"); err == nil {
		t.Error("Open accepted a directory with mode 0777")
	}
}

func TestOpenDeletesOnlyExpiredRecordsWithoutHolder(t *testing.T) {
	directory, expiredTime := filepath.Join(t.TempDir(), "records"), time.Now().Add(-retention-time.Hour)
	defer closeRecord(t, openRecord(t, directory, "held"))
	closeRecord(t, openRecord(t, directory, "expired"))
	closeRecord(t, openRecord(t, directory, "recent"))
	for _, name := range []string{"held", "expired"} {
		if err := os.Chtimes(filepath.Join(directory, name), expiredTime, expiredTime); err != nil {
			t.Fatal(err)
		}
	}
	closeRecord(t, openRecord(t, directory, "new"))
	for name, isExpected := range map[string]bool{"held": true, "expired": false, "recent": true} {
		if _, err := os.Stat(filepath.Join(directory, name)); (err == nil) != isExpected {
			t.Errorf("Stat of record %q returned %v, expected existence to be %v", name, err, isExpected)
		}
	}
}
