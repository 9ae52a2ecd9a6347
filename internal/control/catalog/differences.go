package catalog

import "sunkv/internal/platform/mono"

// A large record can be written as a series of differences, which the catalog stores without interpreting them.

// PutDifference appends difference to the record of key as the version after baseVersion, if the record has baseVersion.
// done receives what GetChanges would yield afterwards.
func (s *Store) PutDifference(shardName, key string, baseVersion uint64, difference []byte, deadline mono.Time, done func(*Record, error)) {
	record := &Record{Version: baseVersion + 1, Differences: [][]byte{difference}}
	s.submit(shardName, &Request{Key: []byte(key), Record: record, KnownVersion: baseVersion}, deadline, expectOneRecord(done))
}

// GetChanges is Get, but omits the value and the differences that a reader with knownVersion does not need.
func (s *Store) GetChanges(shardName, key string, knownVersion uint64, deadline mono.Time, done func(*Record, error)) {
	s.submit(shardName, &Request{Key: []byte(key), KnownVersion: knownVersion}, deadline, expectOneRecord(done))
}

// mergeRecord returns the record that results from writing written over stored, or nil if stored remains.
func mergeRecord(stored, written *Record) *Record {
	differenceCount := uint64(len(written.Differences))
	switch {
	case differenceCount == 0 && stored.Version < written.Version:
		return written
	case differenceCount > 0 && stored.Version+differenceCount == written.Version:
		return &Record{Version: written.Version, Value: stored.Value, Differences: append(stored.Differences, written.Differences...)}
	}
	return nil
}

// omitKnownVersions returns the part of record that follows knownVersion, or all of it if its value is newer than that.
func omitKnownVersions(record *Record, knownVersion uint64) *Record {
	missingCount, differenceCount := record.Version-min(knownVersion, record.Version), uint64(len(record.Differences))
	if knownVersion == 0 || missingCount > differenceCount {
		return record
	}
	return &Record{Version: record.Version, Differences: record.Differences[differenceCount-missingCount:]}
}
