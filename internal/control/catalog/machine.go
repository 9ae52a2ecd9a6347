package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/version"
)

// Machine is the state machine of the system shards: a map of versioned records. A malformed payload changes nothing
// and yields a Result without records.
type Machine struct{ operationCount atomic.Uint64 }

var _ kv.StateMachine = (*Machine)(nil)

// OperationCount returns the number of calls of Apply and Read.
func (m *Machine) OperationCount() uint64 { return m.operationCount.Load() }

// Apply stores the request's record unless the stored version is at least as high, and returns the stored record. A
// writer that proposes a committed version plus one thus performs a compare-and-set.
func (m *Machine) Apply(txn kv.Txn, payload []byte) []byte {
	m.operationCount.Add(1)
	var request Request
	if request.UnmarshalVT(payload) != nil || request.ShardId != 0 && request.ShardId != txn.ShardID() {
		return nil
	}
	if len(request.ReservationKeys) > 0 {
		applyReservations(txn, &request)
		return nil
	}
	if request.Replacement != nil {
		return applyReplacement(txn, &request)
	}
	if request.StoredTokens != nil {
		storeTokenHashes(txn, request.Key, request.StoredTokens)
		return nil
	}
	if request.ExpiresTokens {
		deleteExpiredTokenPages(txn)
		return nil
	}
	if request.Record == nil {
		dequeueCreations(txn, request.ConfirmedIndex)
		return nil
	}
	record := readRecord(txn, request.Key)
	if (request.IsAppend || request.IsCreation && len(record.Value) == 0) && isUnreconciled(txn, &request) {
		return encodeRefusal()
	}
	if request.IsAppend {
		return applyAppend(txn, &request)
	}
	if request.IsCreation && request.TermEpoch != 0 {
		raiseIncarnation(request.Record, record, request.TermEpoch)
	}
	if merged := mergeRecord(record, request.Record); merged != nil {
		updateReservedCount(txn, record.IsReserved, merged.IsReserved)
		record = merged
		txn.Put(request.Key, peer.Marshal(record))
		if request.IsCreation {
			txn.Put(encodeCreationKey(txn.Index()), request.Key)
		}
	}
	return peer.Marshal(&Result{Records: []*Record{omitKnownVersions(record, request.KnownVersion)}})
}

// FindMinVersion implements kv.VersionChecker.
func (*Machine) FindMinVersion(payload []byte) version.Number {
	var request Request
	if request.UnmarshalVT(payload) == nil && len(request.unknownFields) > 0 {
		return version.Unknown
	}
	if request.StoredTokens != nil || request.ExpiresTokens {
		return TokenHashVersion
	}
	return 0
}

// applyAppend assigns the sequence, so that concurrent appends do not compete for one.
func applyAppend(txn kv.Txn, request *Request) []byte {
	const sequenceBytes = 8
	if len(request.Key) < sequenceBytes {
		return nil
	}
	key := bytes.Clone(request.Key)
	prefix, sequence := request.Key[:len(key)-sequenceBytes], key[len(key)-sequenceBytes:]
	txn.Scan(request.Key, nil, true, func(storedKey, _ []byte) bool {
		storedSequence, hasPrefix := bytes.CutPrefix(storedKey, prefix)
		if !hasPrefix || len(storedSequence) != sequenceBytes {
			return true
		}
		binary.BigEndian.PutUint64(sequence, binary.BigEndian.Uint64(storedSequence)+1)
		return false
	})
	txn.Put(key, peer.Marshal(request.Record))
	return peer.Marshal(&Result{Records: []*Record{request.Record}, NextKey: key})
}

// Read returns one record, or a page of records.
func (m *Machine) Read(reader kv.Reader, _ int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	m.operationCount.Add(1)
	var request Request
	if request.UnmarshalVT(payload) != nil {
		return buffer, kv.ReadDone
	}
	if request.ListsCreations {
		return append(buffer, peer.Marshal(listCreations(reader, request.FirstCreationIndex))...), kv.ReadDone
	}
	if len(request.QueriedTokens) > 0 {
		return append(buffer, peer.Marshal(findTokenHashes(reader, request.Key, request.QueriedTokens))...), kv.ReadDone
	}
	if request.Limit == 0 {
		return append(buffer, readKey(reader, &request)...), kv.ReadDone
	}
	if isUnreconciled(reader, &request) {
		return append(buffer, encodeRefusal()...), kv.ReadDone
	}
	result := &Result{}
	reader.Scan(request.Key, nil, false, func(key, value []byte) bool {
		if !isNameKey(key) {
			return true
		}
		if len(result.Records) == int(min(request.Limit, MaxPageSize)) {
			result.NextKey = bytes.Clone(key)
			return false
		}
		result.Records = append(result.Records, decodeRecord(value))
		return true
	})
	return append(buffer, peer.Marshal(result)...), kv.ReadDone
}

// readKey returns the encoded Result of a read that is no listing.
func readKey(reader kv.Reader, request *Request) []byte {
	if request.ReadsLastKey {
		result := &Result{}
		reader.Scan(nil, nil, true, func(key, _ []byte) bool {
			result.NextKey = bytes.Clone(key)
			return false
		})
		return peer.Marshal(result)
	}
	record := readRecord(reader, request.Key)
	if len(record.Value) == 0 && isUnreconciled(reader, request) {
		return encodeRefusal()
	}
	return peer.Marshal(&Result{Records: []*Record{omitKnownVersions(record, request.KnownVersion)}})
}

func readRecord(reader kv.Reader, key []byte) *Record {
	value, _ := reader.Get(key)
	return decodeRecord(value)
}

// decodeRecord decodes what Apply encoded. A write also gets a record that fails its hash, which can be malformed.
func decodeRecord(value []byte) *Record {
	record := &Record{}
	if err := record.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("%w: %w", kv.ErrInconsistentRecords, err))
	}
	return record
}
