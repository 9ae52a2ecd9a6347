package shard

import (
	"cmp"

	"sunkv/internal/storage"
)

// KeyDigest is the digest of the record with Key.
type KeyDigest struct {
	Key []byte
	storage.RecordDigest
}

// DecodeKeyDigests parses records of AppendRecord whose values are encoded digests. The keys alias records.
func DecodeKeyDigests(records []byte) (digests []KeyDigest, err error) {
	visitErr := VisitRecords(records, func(key, value []byte) {
		digest, decodeErr := storage.DecodeRecordDigest(value)
		digests, err = append(digests, KeyDigest{Key: key, RecordDigest: digest}), cmp.Or(err, decodeErr)
	})
	return digests, cmp.Or(visitErr, err)
}
