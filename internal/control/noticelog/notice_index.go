package noticelog

import (
	"sync"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// ShardNotices is what a node's stored notices say about one shard.
type ShardNotices struct {
	IsDropped bool
	// AllowedRegions are those of the settings with SettingsVersion, which is 0 if no notice has any.
	AllowedRegions  []string
	SettingsVersion uint64
}

// NoticeIndex finds stored notices by shard, for operations without the catalog. It takes no memory before its first use.
// The zero value is valid, and it is safe for concurrent use.
type NoticeIndex struct {
	mutex sync.Mutex
	// sequence is that of the last notice in byShard.
	sequence uint64
	byShard  map[shard.ID]ShardNotices
}

// FindNotices first adds the notices that reader has gained since the last call.
func (x *NoticeIndex) FindNotices(reader storage.Reader, id shard.ID) (ShardNotices, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.byShard == nil {
		x.byShard = make(map[shard.ID]ShardNotices)
	}
	for {
		notices, err := LoadPage(reader, x.sequence+1)
		if err != nil || len(notices) == 0 {
			return x.byShard[id], err
		}
		for _, notice := range notices {
			x.sequence = max(x.sequence+1, notice.Sequence)
			switch known := x.byShard[shard.ID(notice.ShardId)]; {
			case len(notice.DroppedName) > 0:
				x.byShard[shard.ID(notice.ShardId)] = ShardNotices{IsDropped: true}
			case !known.IsDropped && notice.SettingsVersion > known.SettingsVersion:
				x.byShard[shard.ID(notice.ShardId)] = ShardNotices{AllowedRegions: notice.AllowedRegions, SettingsVersion: notice.SettingsVersion}
			}
		}
	}
}
