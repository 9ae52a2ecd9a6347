package pebblestore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

// Pebble's manifest has the first and the last key of every table since its creation, including those of purged shards.
// Pebble has no call that starts a new one, but does so once the manifest exceeds maxManifestBytes and has recorded more
// changes of tables than the store has tables. After a purge, the store therefore adds and removes tables without values.

const (
	maxManifestBytes = 128 << 10
	// maxPaddingTableCount bounds the syncs of one round. A store of 60,000 tables needs about 120 rounds.
	maxPaddingTableCount = 256
)

// manifestRotation removes the keys of purged shards from the manifests.
type manifestRotation struct {
	// currentNumber is the file number of the manifest that Pebble writes.
	currentNumber atomic.Uint64
	// staleNumber is that of the last manifest that may have purged keys.
	staleNumber atomic.Uint64
	// oldestNumber is that of the oldest manifest that may exist.
	oldestNumber atomic.Uint64
}

func (m *manifestRotation) observeCreation(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		m.currentNumber.Store(uint64(info.FileNum))
	}
}

// markStale must follow the last change of tables in a purge.
func (m *manifestRotation) markStale() { m.staleNumber.Store(m.currentNumber.Load()) }

func (m *manifestRotation) isStale() bool {
	staleNumber := m.staleNumber.Load()
	return staleNumber != 0 && staleNumber == m.currentNumber.Load()
}

// advanceManifestRotation does one round's work toward a new manifest if that is stale, and deletes the earlier ones.
func (e *pebbleEngine) advanceManifestRotation(ctx context.Context) error {
	if e.manifests.isStale() {
		if err := e.padManifest(ctx); err != nil {
			return err
		}
	}
	return e.deleteEarlierManifests()
}

// padManifest ingests tables that each have one deletion, and excises them. Each table thus counts as two changes.
func (e *pebbleEngine) padManifest(ctx context.Context) error {
	if err := e.fileSystem.checkCompactionSpace(); err != nil {
		return err
	}
	tables := &bulkBatch{engine: e}
	defer tables.Discard()
	for index := range min(e.db.Metrics().Total().TablesCount/2+2, maxPaddingTableCount) {
		key := binary.BigEndian.AppendUint16([]byte{storage.PrefixPadding}, uint16(index))
		if index == 0 {
			key = append(key, make([]byte, maxManifestBytes/2)...) // The manifest has it as the first and the last key.
		}
		if err := cmp.Or(ctx.Err(), tables.createTable(storage.PrefixPadding)); err != nil {
			return err
		}
		err := tables.table.Delete(key)
		if tables.closeTable(); cmp.Or(err, tables.err) != nil {
			return cmp.Or(err, tables.err)
		}
	}
	if err := e.db.Ingest(ctx, tables.paths); err != nil {
		return classifyError(err)
	}
	return classifyError(e.db.Excise(ctx, pebble.KeyRange{Start: []byte{storage.PrefixPadding}, End: []byte{storage.PrefixPadding + 1}}))
}

// deleteEarlierManifests includes the one that Pebble keeps for debugging, and never reads.
func (e *pebbleEngine) deleteEarlierManifests() error {
	currentNumber := e.manifests.currentNumber.Load()
	if e.manifests.oldestNumber.Load() == currentNumber {
		return nil
	}
	names, err := e.options.FS.List(e.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		suffix, isManifest := strings.CutPrefix(name, "MANIFEST-")
		if number, err := strconv.ParseUint(suffix, 10, 64); !isManifest || err != nil || number >= currentNumber {
			continue
		}
		if err := e.options.FS.Remove(e.options.FS.PathJoin(e.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	e.manifests.oldestNumber.Store(currentNumber)
	return nil
}
