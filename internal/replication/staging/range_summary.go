package staging

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/replication/recordstream"
	"sunkv/internal/storage"
)

// A record sum reveals neither a wrong apply nor damage that predates it. An independent earlier state does, in the
// records that no later entry has written.

const (
	// A range ends after maxSummaryHashCount hashes, or after maxSummaryBytes of records.
	maxSummaryHashCount = 16 << 10
	maxSummaryBytes     = 32 << 20
)

// scanFunc visits records in key order from startKey.
type scanFunc func(startKey []byte, visit storage.RecordVisitor) error

func newPrefixScan(reader storage.Reader, prefix byte, shardID uint64) scanFunc {
	return func(startKey []byte, visit storage.RecordVisitor) error {
		return storage.ScanPrefix(reader, prefix, shardID, startKey, nil, visit)
	}
}

// addRecords completes s from the records and tombstones of the later state.
func (s *RangeSummary) addRecords(scan scanFunc) (scannedBytes uint64, err error) {
	err = scan(s.StartKey, func(key []byte, record storage.Record) bool {
		if scannedBytes >= maxSummaryBytes || len(s.UnchangedHashes)+len(s.ChangedKeyHashes) >= maxSummaryHashCount {
			s.NextKey = bytes.Clone(key)
			return false
		}
		scannedBytes += uint64(recordstream.RecordScanBytes + len(key) + len(record.Value))
		switch isChanged := record.Index > s.BaseIndex; {
		case s.AllowsExtraRecords:
			if !isChanged && !record.IsTombstone {
				s.UnchangedHashes = append(s.UnchangedHashes, record.Hash(key))
			}
		case isChanged:
			s.ChangedKeyHashes = append(s.ChangedKeyHashes, xxhash.Sum64(key))
		default:
			s.UnchangedSum += record.Hash(key)
		}
		return true
	})
	return scannedBytes, err
}

// skipKey makes contradicts ignore the earlier state's record with key.
func (s *RangeSummary) skipKey(key []byte) {
	s.ChangedKeyHashes = append(s.ChangedKeyHashes, xxhash.Sum64(key))
}

// removeHash makes s describe the later state without the record that has hash.
func (s *RangeSummary) removeHash(hash uint64) {
	s.UnchangedSum -= hash
	s.UnchangedHashes = slices.DeleteFunc(s.UnchangedHashes, func(other uint64) bool { return other == hash })
}

// contradicts reports whether the records of a state at BaseIndex differ from s.
func (s *RangeSummary) contradicts(scan scanFunc) (bool, error) {
	missingHashes, changedKeyHashes := newHashSet(s.UnchangedHashes), newHashSet(s.ChangedKeyHashes)
	var unchangedSum uint64
	err := scan(s.StartKey, func(key []byte, record storage.Record) bool {
		if len(s.NextKey) > 0 && bytes.Compare(key, s.NextKey) >= 0 || s.AllowsExtraRecords && len(missingHashes) == 0 {
			return false
		}
		if !changedKeyHashes[xxhash.Sum64(key)] {
			hash := record.Hash(key)
			unchangedSum += hash
			delete(missingHashes, hash)
		}
		return true
	})
	return len(missingHashes) > 0 || !s.AllowsExtraRecords && unchangedSum != s.UnchangedSum, err
}

func newHashSet(hashes []uint64) map[uint64]bool {
	set := make(map[uint64]bool, len(hashes))
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}
