package noticelog

import (
	"encoding/binary"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// RecordSet is the content of a system shard, by key.
type RecordSet map[string]*catalog.Record

// HasDrop reports whether notice is a drop from before data format 4 that r has, possibly without its effects.
func (r RecordSet) HasDrop(notice *Notice) bool {
	recorded := &Notice{}
	return notice.IsDropBeforeFormat4() && recorded.UnmarshalVT(r[EncodeKey(notice.Sequence)].GetValue()) == nil && recorded.ShardId == notice.ShardId
}

// PutNotice adds notice under sequence, and its allowed regions if they are the newest of its shard.
func (r RecordSet) PutNotice(sequence uint64, notice *Notice) {
	notice.Sequence = sequence
	r[EncodeKey(sequence)] = &catalog.Record{Version: 1, Value: peer.Marshal(notice)}
	if key := EncodeRegionsKey(shard.ID(notice.ShardId)); notice.SettingsVersion > r[key].GetVersion() {
		r[key] = &catalog.Record{Version: notice.SettingsVersion, Value: peer.Marshal(notice)}
	}
}

// EncodeRegionsKey returns the key in topology.ClusterShardName of the Notice with a shard's current allowed regions.
// It is part of the stored format.
func EncodeRegionsKey(id shard.ID) string {
	return string(binary.BigEndian.AppendUint64([]byte("regions/"), uint64(id)))
}

// IsDropBeforeFormat4 reports whether n announces a drop without its timestamp.
func (n *Notice) IsDropBeforeFormat4() bool { return len(n.DroppedName) > 0 && n.DropTimestampMs == 0 }
