package backuprepository

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"pgregory.net/rapid"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// chunkSource yields one record per call.
type chunkSource struct {
	header *backupfile.Header
	chunks [][]byte
}

func (s *chunkSource) Header() *backupfile.Header { return s.header }

func (s *chunkSource) ReadRecords() (chunk []byte, err error) {
	if len(s.chunks) == 0 {
		return nil, io.EOF
	}
	chunk, s.chunks = s.chunks[0], s.chunks[1:]
	return chunk, nil
}

// history writes the layers of one shard, and keeps its expected records.
type history struct {
	t          *testing.T
	directory  string
	repository *Repository
	saved      *Shard
	records    map[string]string
}

func newHistory(t *testing.T, isEncrypted bool) *history {
	h := &history{t: t, directory: t.TempDir(), saved: &Shard{}, records: map[string]string{}}
	var cipher Cipher
	var keyErr, err error
	if isEncrypted {
		cipher.identity, keyErr = age.GenerateHybridIdentity()
	}
	if h.repository, err = Open("file://"+h.directory, cipher); err != nil || keyErr != nil {
		t.Fatal(err, keyErr)
	}
	return h
}

// addLayer applies changes, in which nil is a deletion.
func (h *history) addLayer(changes map[string]*string) {
	hasChanges, source := len(h.saved.Layers) > 0, &chunkSource{}
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		delete(h.records, key)
		if changes[key] != nil {
			h.records[key] = *changes[key]
		}
		if hasChanges {
			source.chunks = append(source.chunks, backupfile.AppendChange(nil, []byte(key), []byte(h.records[key]), changes[key] == nil))
		} else if changes[key] != nil {
			source.chunks = append(source.chunks, shard.AppendRecord(nil, []byte(key), []byte(h.records[key])))
		}
	}
	h.saved.Header, h.saved.RecordSum = &backupfile.Header{Name: []byte("acme"), Origin: &shard.Origin{ShardId: 1, Index: uint64(len(h.saved.Layers) + 1)}}, 0
	for key, value := range h.records {
		h.saved.Header.SizeBytes += uint64(len(key) + len(value))
		h.saved.RecordSum += storage.HashRecord([]byte(key), []byte(value))
	}
	source.header = h.saved.Header
	layer, err := h.repository.WriteLayer(h.t.Context(), fmt.Sprint("layer-", len(h.saved.Layers)), source, hasChanges)
	if err != nil {
		h.t.Fatal(err)
	}
	h.saved.Layers = append(h.saved.Layers, layer)
}

func (h *history) readRecords() (map[string]string, error) {
	reader, records := h.repository.NewShardReader(h.t.Context(), h.saved), map[string]string{}
	defer reader.Close()
	for {
		chunk, err := reader.ReadRecords()
		if errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, err
		}
		if err := shard.VisitRecords(chunk, func(key, value []byte) { records[string(key)] = string(value) }); err != nil {
			return nil, err
		}
	}
}

func TestMergedLayersEqualTheLastState(t *testing.T) {
	h := newHistory(t, false)
	rapid.Check(t, func(check *rapid.T) {
		h.saved, h.records = &Shard{}, map[string]string{}
		changes := rapid.MapOf(rapid.StringMatching("[ab]{0,3}"), rapid.Ptr(rapid.StringN(0, 3, -1), true))
		for _, layer := range rapid.SliceOfN(changes, 1, 4).Draw(check, "layers") {
			h.addLayer(layer)
		}
		if records, err := h.readRecords(); err != nil || !maps.Equal(records, h.records) {
			check.Fatalf("the merge yields %q, %v, expected %q", records, err, h.records)
		}
	})
}

func TestDamageOfALayerIsNamed(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		h := newHistory(t, isEncrypted)
		h.addLayer(map[string]*string{"a": new("1"), "b": new("2")})
		h.addLayer(map[string]*string{"a": nil, "c": new("3")})
		h.addLayer(map[string]*string{"c": new("4")})
		contents := make([][]byte, len(h.saved.Layers))
		for index, layer := range h.saved.Layers {
			contents[index], _ = os.ReadFile(filepath.Join(h.directory, layer.Key))
		}
		for index, layer := range h.saved.Layers {
			path, content := filepath.Join(h.directory, layer.Key), contents[index]
			variants := [][]byte{append(slices.Clone(content), 0), contents[(index+1)%len(contents)]}
			for offset := 0; offset < len(content); offset += 1 + len(content)/100 {
				flipped := slices.Clone(content)
				flipped[offset] ^= 0x80
				variants = append(variants, flipped, content[:offset])
			}
			for variantIndex, variant := range append(variants, content) {
				if err := os.WriteFile(path, variant, 0o600); err != nil {
					t.Fatal(err)
				}
				_, err := h.readRecords()
				if isNamed := errors.Is(err, backupfile.ErrDamaged) && strings.Contains(err.Error(), layer.Key); variantIndex < len(variants) && !isNamed || variantIndex == len(variants) && err != nil {
					t.Fatalf("encrypted: %t: variant %d of %d of %s gives the error %v", isEncrypted, variantIndex, len(variants), layer.Key, err)
				}
			}
		}
	}
}

func TestOmittedLayerFailsTheRecordSum(t *testing.T) {
	h := newHistory(t, false)
	h.addLayer(map[string]*string{"a": new("1")})
	h.addLayer(map[string]*string{"a": new("2")})
	h.saved.Layers = h.saved.Layers[:1]
	if _, err := h.readRecords(); !errors.Is(err, backupfile.ErrDamaged) {
		t.Errorf("the merge without the last layer gives the error %v, expected ErrDamaged", err)
	}
}
