package backupfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/shard"
)

// listSource yields one record per chunk, with each of its keys as the key and the value.
type listSource struct {
	header *Header
	keys   []string
}

func newSource(name string, keys ...string) *listSource {
	header := &Header{Name: []byte(name), Origin: &shard.Origin{ShardId: 1}, SizeBytes: uint64(2 * len(strings.Join(keys, "")))}
	return &listSource{header: header, keys: keys}
}

func (s *listSource) Header() *Header { return s.header }

func (s *listSource) ReadRecords() ([]byte, error) {
	if len(s.keys) == 0 {
		return nil, io.EOF
	}
	key := []byte(s.keys[0])
	s.keys = s.keys[1:]
	return shard.AppendRecord(nil, key, key), nil
}

func encodeFile(t testing.TB, sources ...Source) []byte {
	t.Helper()
	var file bytes.Buffer
	writer := NewWriter(&file)
	for _, source := range sources {
		if err := writer.WriteShard(source); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.WriteTrailer(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func expectDamage(t *testing.T, file []byte, text string) {
	t.Helper()
	if _, err := Verify(bytes.NewReader(file)); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), text) {
		t.Fatalf("error for %q = %v, expected damage with %q", file, err, text)
	}
}

func TestSectionIsReadableOnItsOwn(t *testing.T) {
	file := encodeFile(t, newSource("empty"), newSource("full", "a", "b"))
	sections, err := Verify(bytes.NewReader(file))
	if err != nil || len(sections) != 2 {
		t.Fatalf("sections = %v, %v, expected 2", sections, err)
	}
	reader := NewReader(sections[1].Open(bytes.NewReader(file)))
	if err := reader.StartShard(); err != nil {
		t.Fatal(err)
	}
	if copied, expected := encodeFile(t, reader), encodeFile(t, newSource("full", "a", "b")); !bytes.Equal(copied, expected) {
		t.Fatalf("copy of the section = %q, expected %q", copied, expected)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	file := encodeFile(t, newSource("first", "a", "b"), newSource("second", "c"))
	for offset := range file {
		expectDamage(t, file[:offset], "truncated")
		for bit := range 8 {
			damaged := bytes.Clone(file)
			damaged[offset] ^= 1 << bit
			expectDamage(t, damaged, "at byte")
		}
	}
}

func TestMissingOrMovedPartsAreDetected(t *testing.T) {
	file := encodeFile(t, newSource("first", "a", "b"), newSource("second", "c"))
	sections, _ := Verify(bytes.NewReader(file))
	expectDamage(t, file[sections[1].Offset:], "holds 1 shards, expected 2")
	expectDamage(t, slices.Concat(file, file), "data follows")
	frameBytes := len(encodeFile(t, newSource("s", "a", "b"))) - len(encodeFile(t, newSource("s", "a")))
	end := int(sections[0].Length) - frameHeaderBytes - checksumBytes
	first, second := file[end-2*frameBytes:end-frameBytes], file[end-frameBytes:end]
	expectDamage(t, slices.Concat(file[:end-2*frameBytes], second, first, file[end:]), `checksum does not match (at byte`)
	short := newSource("s", "a", "b")
	short.keys = short.keys[:1]
	expectDamage(t, encodeFile(t, short), "have 2 bytes, expected 4")
	file[len(magic)+3] = FormatVersion + 1
	expectDamage(t, file, "format version is 2")
}

func TestFailureOfTheWriterReachesTheReader(t *testing.T) {
	var stream bytes.Buffer
	writer := NewWriter(&stream)
	writer.startSection()
	if err := writer.WriteFailure(errors.New("the source restarted")); err != nil {
		t.Fatal(err)
	}
	if _, err := Verify(&stream); !errors.Is(err, ErrAborted) || !strings.Contains(err.Error(), "the source restarted") {
		t.Fatalf("error = %v, expected the writer's reason", err)
	}
}

func TestFailedWriteKeepsTheOldFile(t *testing.T) {
	path, failure := filepath.Join(t.TempDir(), "file"), errors.New("failure")
	if _, err := WriteFile(path, func(writer *Writer) error { return writer.WriteShard(newSource("old", "a")) }); err != nil {
		t.Fatal(err)
	}
	_, err := WriteFile(path, func(writer *Writer) error { return errors.Join(writer.WriteShard(newSource("new", "b")), failure) })
	content, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(filepath.Dir(path))
	if !errors.Is(err, failure) || len(entries) != 1 || !bytes.Equal(content, encodeFile(t, newSource("old", "a"))) {
		t.Fatalf("error = %v with %d files and the content %q, expected only the old file", err, len(entries), content)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(encodeFile(f, newSource("first", "a", "b"), newSource("second")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := Verify(bytes.NewReader(file)); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrAborted) {
			t.Fatalf("error = %v, expected one of a known class", err)
		}
	})
}

// The releases before version 5 ignore Header.Version, and require the type frameHeader.
func TestOnlyAHeaderAboveVersion5HasAnotherFrameType(t *testing.T) {
	for version, expected := range map[uint32]byte{5: frameHeader, 6: frameVersionedHeader} {
		source := newSource("acme", "key")
		source.header.Version = version
		file := encodeFile(t, source)
		if _, err := Verify(bytes.NewReader(file)); err != nil || file[len(magic)+4] != expected {
			t.Errorf("a file of version %d has the frame type %q and the error %v, expected %q", version, file[len(magic)+4], err, expected)
		}
	}
}
