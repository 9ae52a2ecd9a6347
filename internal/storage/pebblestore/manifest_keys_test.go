package pebblestore

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/testwait"
)

func TestPurgeRemovesKeyNamesFromEveryFile(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bugs/security/r53_purged_data_stays_in_files.md", "a file has the key's name", func() error {
		const shardID, name = 1, "name-of-a-customer"
		fileSystem := vfs.NewMem()
		engine := openReclaimingStore(t, fileSystem, time.Hour)
		defer func() { check(t, engine.Close()) }()
		batch := engine.NewBatch()
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, shardID, []byte(name)), []byte("value"))
		check(t, batch.Commit(true))
		compactStore(t, engine)
		deleteAndPurgeShard(t, engine, shardID)
		check(t, PurgeAllShards(t.Context(), engine))
		var contents []byte
		testwait.Until(t, "no file is deleted during the search", func() (isComplete bool) {
			contents, isComplete = readFiles(t, fileSystem)
			return isComplete
		})
		if bytes.Contains(contents, []byte(name)) {
			return errors.New("a file has the key's name")
		}
		return nil
	})
}
