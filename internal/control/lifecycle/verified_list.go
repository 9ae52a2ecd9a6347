package lifecycle

import (
	"fmt"

	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
)

// ListVerified is List with one page per record shard. It reads a page from an export, which fails unless its records match
// their sum, so a damaged replica cannot omit a shard. That replica then stops serving, and a retry reads another.
func (o *Operator) ListVerified(cursor catalog.Cursor) (shards []*shard.Config, next *catalog.Cursor, err error) {
	return o.ListVerifiedWithDrops(cursor, func(*shard.Config) {})
}

// ListVerifiedWithDrops is ListVerified, and calls visitDropped with the id and the allowed regions of each name's dropped shard.
func (o *Operator) ListVerifiedWithDrops(cursor catalog.Cursor, visitDropped func(*shard.Config)) (shards []*shard.Config, next *catalog.Cursor, err error) {
	// List refuses an invalid cursor, and a record shard that is incomplete after an accepted loss.
	if _, _, err = o.List(cursor); err != nil {
		return nil, nil, err
	}
	recordShards := o.service.config.Membership.SystemShards()[1:]
	name := string(recordShards[cursor.RecordShard].Name)
	if shards, err = o.exportConfigs(name, visitDropped); err != nil {
		return nil, nil, fmt.Errorf("list catalog shard %q: %w", name, err)
	}
	if cursor.RecordShard+1 < len(recordShards) {
		next = &catalog.Cursor{RecordShard: cursor.RecordShard + 1}
	}
	return shards, next, nil
}

func (o *Operator) exportConfigs(recordShardName string, visitDropped func(*shard.Config)) (configs []*shard.Config, err error) {
	download, err := o.Export(recordShardName)
	if err != nil {
		return nil, err
	}
	defer download.Close()
	err = backup.VisitSource(download, func(key, value []byte) error {
		config, dropped, err := catalog.DecodeStoredRecord(key, value)
		if config != nil {
			configs = append(configs, config)
		}
		if dropped != nil {
			visitDropped(dropped)
		}
		return err
	})
	return configs, err
}
