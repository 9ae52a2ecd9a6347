package catalog

import (
	"bytes"
	"fmt"

	"sunkv/internal/shard"
)

// isNameKey reports whether a record shard stores the record of a shard's name under key.
func isNameKey(key []byte) bool {
	return !bytes.HasPrefix(key, confirmedIndexKey) && !bytes.HasPrefix(key, tokenPagePrefix) && !bytes.Equal(key, reservedCountKey) && string(key) != ReconciledKey
}

// decodeListedConfig is decodeConfig, except that a reserved name has a configuration with the id 0.
func decodeListedConfig(record *Record, err error) (*shard.Config, error) {
	config, err := decodeConfig(record, err)
	if config != nil || err != nil || !record.IsReserved {
		return config, err
	}
	config, err = unmarshalConfig(record.Placeholder)
	return &shard.Config{Name: config.GetName()}, err
}

// DecodeStoredRecord returns in listed what List yields for a key and value of a record shard, or nil. dropped is nil, or
// has the id and the allowed regions of the name's dropped shard.
func DecodeStoredRecord(key, value []byte) (listed, dropped *shard.Config, err error) {
	record := &Record{}
	if isNameKey(key) {
		if err := record.UnmarshalVT(value); err != nil {
			return nil, nil, fmt.Errorf("catalog record is corrupt: %w", err)
		}
	}
	dropped, err = unmarshalConfig(record.Placeholder)
	listed, err = decodeListedConfig(record, err)
	return listed, dropped, err
}
