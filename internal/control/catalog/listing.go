package catalog

import (
	"bytes"
	"fmt"

	"sunkv/internal/shard"
)

// isNameKey reports whether a record shard stores the record of a shard's name under key.
func isNameKey(key []byte) bool {
	return !bytes.HasPrefix(key, confirmedIndexKey) && !bytes.Equal(key, reservedCountKey) && string(key) != ReconciledKey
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

// DecodeStoredRecord returns what List yields for a key and value of a record shard, or nil.
func DecodeStoredRecord(key, value []byte) (*shard.Config, error) {
	record := &Record{}
	if isNameKey(key) {
		if err := record.UnmarshalVT(value); err != nil {
			return nil, fmt.Errorf("catalog record is corrupt: %w", err)
		}
	}
	return decodeListedConfig(record, nil)
}
