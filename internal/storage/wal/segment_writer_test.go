package wal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageTrackingFile counts the syncs that follow the first write to a page.
type pageTrackingFile struct {
	vfs.File
	writtenPages                    map[int64]bool
	syncedPageCount                 int
	metadataSyncCount, writtenBytes int
}

func (f *pageTrackingFile) WriteAt(data []byte, offset int64) (int, error) {
	for page := offset / pageBytes; page*pageBytes < offset+int64(len(data)); page++ {
		f.writtenPages[page] = true
	}
	f.writtenBytes += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *pageTrackingFile) SyncData() error {
	if len(f.writtenPages) > f.syncedPageCount {
		f.metadataSyncCount++
	}
	f.syncedPageCount = len(f.writtenPages)
	return f.File.SyncData()
}

// writeSyncedRecords checks that the file then holds the records, followed by zeros.
func writeSyncedRecords(t *testing.T, syncCount, maxRecordBytes int) (file *pageTrackingFile, recordBytes int) {
	t.Helper()
	created, err := vfs.NewMem().Create("segment", WriteCategory)
	check(t, err)
	file = &pageTrackingFile{File: created, writtenPages: map[int64]bool{}}
	writer, random := &segmentWriter{file: file, allocationBytes: 1<<20 + 1}, rand.New(rand.NewPCG(1, 0))
	var expected []byte
	for range syncCount {
		records := createPayload(random, maxRecordBytes)
		expected = append(expected, records...)
		check(t, writer.write(records, true))
	}
	contents, err := io.ReadAll(io.NewSectionReader(file, 0, writer.sizeBytes))
	check(t, err)
	if tail, hasRecords := bytes.CutPrefix(contents, expected); !hasRecords || len(bytes.Trim(tail, "\x00")) > 0 {
		t.Fatalf("the file differs from its %d bytes of records followed by zeros", len(expected))
	}
	return file, len(expected)
}

func TestSmallSyncsRarelyWriteANewPage(t *testing.T) {
	if file, _ := writeSyncedRecords(t, 2000, 2000); file.metadataSyncCount > 30 {
		t.Errorf("%d of 2000 syncs followed the first write to a page, expected at most 30", file.metadataSyncCount)
	}
}

func TestLargeSyncsWriteNoZeroPages(t *testing.T) {
	if file, recordBytes := writeSyncedRecords(t, 100, 64<<10); file.writtenBytes >= recordBytes+pageBytes {
		t.Errorf("wrote %d bytes for %d bytes of records", file.writtenBytes, recordBytes)
	}
}
