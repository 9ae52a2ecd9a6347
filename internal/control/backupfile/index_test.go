package backupfile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sunkv/internal/shard"
)

// listRestorable returns the names that a restore of file loads, and the number of problems that it reports.
func listRestorable(t *testing.T, file []byte) (names []string, problemCount int) {
	t.Helper()
	reader := io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))
	sections, err := Index(reader)
	if err != nil {
		t.Fatal(err)
	}
	for _, section := range sections {
		if section.Err != nil || section.Verify(reader) != nil {
			problemCount++
		} else {
			names = append(names, string(section.Header.Name))
		}
	}
	return names, problemCount
}

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// valueSource yields one record with an empty key.
type valueSource struct {
	*listSource
	value []byte
}

func (s valueSource) ReadRecords() ([]byte, error) {
	_, err := s.listSource.ReadRecords()
	return shard.AppendRecord(nil, nil, s.value), err
}

// newNestingSource returns a shard whose value holds the backup inner, and is too random to be compressed.
func newNestingSource(name string, inner []byte) Source {
	source := valueSource{listSource: newSource(name, ""), value: append(generateBytes(1000), inner...)}
	source.header.SizeBytes = uint64(len(source.value))
	return source
}

func TestDamageCostsOnlyItsOwnSection(t *testing.T) {
	inner := encodeFile(t, newSource("inner"))
	file := encodeFile(t, newSource("first", "a", "b"), newNestingSource("second", inner), newSource("third"), newSource("fourth", "c"))
	if !bytes.Contains(file, inner) {
		t.Fatal("compression changed the nested backup")
	}
	sections, _ := Verify(bytes.NewReader(file))
	for offset := range int64(len(file)) {
		var undamaged, preceding []string
		for _, section := range sections {
			if name := string(section.Header.Name); offset >= section.Offset+section.Length {
				undamaged, preceding = append(undamaged, name), append(preceding, name)
			} else if offset < section.Offset {
				undamaged = append(undamaged, name)
			}
		}
		if names, problemCount := listRestorable(t, file[:offset]); !slices.Equal(names, preceding) || problemCount == 0 {
			t.Fatalf("truncation at %d leaves %q and %d problems, expected %q and a problem", offset, names, problemCount, preceding)
		}
		for bit := range 8 {
			damaged := bytes.Clone(file)
			damaged[offset] ^= 1 << bit
			if names, problemCount := listRestorable(t, damaged); !slices.Equal(names, undamaged) || problemCount == 0 {
				t.Fatalf("bit %d of byte %d leaves %q and %d problems, expected %q and a problem", bit, offset, names, problemCount, undamaged)
			}
		}
	}
}

func TestSectionBetweenTwoDamagedOnesIsRestorable(t *testing.T) {
	large := generateBytes(100_000)
	file := encodeFile(t, newSource("first", string(large)), newSource("second", string(large)), newSource("third", "c"))
	sections, _ := Verify(bytes.NewReader(file))
	clear(file[:4096])
	file[sections[2].Offset+sections[2].Length-1]++
	if names, problemCount := listRestorable(t, file); !slices.Equal(names, []string{"second"}) || problemCount != 2 {
		t.Fatalf("restorable = %q with %d problems, expected the second shard and 2", names, problemCount)
	}
}

func TestIncompleteBackupNamesItsMissingShardAndReplacesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, expected := range []string{path, path + ".incomplete"} {
		written, err := WriteFile(path, func(writer *Writer) error {
			return errors.Join(writer.WriteMissing("missing", errors.New("no quorum")), writer.WriteShard(newSource("saved", "a")))
		})
		if written != expected || err != nil {
			t.Fatalf("path = %q, %v, expected %q", written, err, expected)
		}
	}
	file, _ := os.ReadFile(path)
	sections, err := Index(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))))
	if err != nil || len(sections) != 2 || string(sections[0].Header.Name) != "missing" || !errors.Is(sections[0].Err, ErrAborted) || sections[1].Err != nil {
		t.Fatalf("sections = %v, %v, expected a missing and a saved shard", sections, err)
	}
}
