package pebblestore

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// markerPrefix precedes the consecutive numbers that format 2 put into each of Pebble's write-ahead logs.
var markerPrefix = append([]byte{storage.PrefixNode}, "log-marker/"...)

// ensureLog returns the salt of the log. It first gives one to an empty store or one of format 2.
//
// That takes one Pebble batch, so a crash leaves a store wholly in either format.
func (e *pebbleEngine) ensureLog(options wal.Options, version int) (uint32, error) {
	salt, hasLog, err := e.Get(saltKey, nil)
	if err != nil {
		return 0, err
	} else if hasLog {
		return binary.BigEndian.Uint32(salt), nil
	}
	batch := &pebbleBatch{engine: e, batch: e.db.NewIndexedBatch()}
	defer batch.Discard()
	if err = cmp.Or(checkMarkers(e), replayRedoRecords(e, batch)); err == nil && version == storage.MinFormatVersion {
		err = storage.MigrateFormat(pebbleReader{batch.batch, e.reclaimer}, batch)
	}
	salt = make([]byte, 4)
	_, _ = rand.Read(salt) // It never fails.
	batch.Put(saltKey, salt)
	if err = cmp.Or(err, batch.err); err == nil {
		err = wal.Create(options)
	}
	if err == nil {
		err = applyWrites(batch.batch, wal.FirstPosition)
	}
	if err == nil {
		err = e.db.Flush()
	}
	return binary.BigEndian.Uint32(salt), err
}

// raiseFormatVersion bypasses the log, because every release checks the version in the tables before it replays the log.
func (e *pebbleEngine) raiseFormatVersion(oldVersion int) error {
	batch := e.newBatch(false)
	defer batch.Discard()
	storage.WriteFormatVersion(batch, storage.FormatVersion)
	if oldVersion == 3 {
		// A store that never had format 2 may have copied an overwritten tombstone from one that had.
		batch.Put([]byte(storage.UnreliableTombstonesKey), nil)
	}
	if batch.err != nil {
		return batch.err
	}
	if err := batch.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return e.db.Flush()
}

// scanConsecutive visits the values of the keys that consist of prefix and a number. It fails if one is missing before a later one.
func scanConsecutive(reader storage.Reader, prefix []byte, visit func(number uint64, key, value []byte) error) (err error) {
	var expected uint64
	scanErr := reader.Scan(prefix, append(prefix[:len(prefix):len(prefix)], 0xff), false, func(key, value []byte) bool {
		var number uint64
		if _, decodeErr := binary.Decode(key[len(prefix):], binary.BigEndian, &number); decodeErr != nil || expected > 0 && number != expected {
			err = fmt.Errorf("%w: it lacks key %d under %q, and has later ones", storage.ErrCorruptStore, expected, prefix)
		} else {
			expected, err = number+1, visit(number, key, value)
		}
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

// checkMarkers fails if the writes of one of Pebble's logs were lost.
func checkMarkers(reader storage.Reader) error {
	var count uint64
	return scanConsecutive(reader, markerPrefix, func(number uint64, _, _ []byte) error {
		if count++; number != count-1 {
			return fmt.Errorf("%w: it lacks the writes of its first %d logs, and has later ones", storage.ErrCorruptStore, number)
		}
		return nil
	})
}

// replayRedoRecords replaces the records under storage.PrefixRedo by their writes. Each write is a kind, the lengths of
// its key and its value as varints, the key and the value.
func replayRedoRecords(reader storage.Reader, batch storage.Writer) error {
	const kindDelete = 2
	return scanConsecutive(reader, []byte{storage.PrefixRedo}, func(number uint64, key, record []byte) error {
		for batch.Delete(key); len(record) > 0; {
			kind := record[0]
			keyLength, keyLengthBytes := binary.Uvarint(record[1:])
			valueLength, valueLengthBytes := binary.Uvarint(record[1+max(keyLengthBytes, 0):])
			data := record[1+max(keyLengthBytes, 0)+max(valueLengthBytes, 0):]
			if kind > kindDelete || keyLengthBytes <= 0 || valueLengthBytes <= 0 ||
				keyLength > uint64(len(data)) || valueLength > uint64(len(data))-keyLength {
				return fmt.Errorf("%w: the last %d bytes of redo record %d are unreadable", storage.ErrCorruptStore, len(record), number)
			}
			if record = data[keyLength+valueLength:]; kind == kindDelete {
				batch.Delete(data[:keyLength])
			} else {
				batch.Put(data[:keyLength], data[keyLength:keyLength+valueLength])
			}
		}
		return nil
	})
}
