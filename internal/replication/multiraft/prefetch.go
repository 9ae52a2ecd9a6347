package multiraft

import (
	"sunkv/internal/kv"
	"sunkv/internal/platform/cpucache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/storage"
)

var (
	slotPlan       = cpucache.NewPlan[nameSlot]()
	namedGroupPlan = cpucache.NewPlan[group]("name")
	gatePlan       = cpucache.NewPlan[replica.ReadState]()
)

// PrefetchReads implements kv.ReadPrefetcher.
func (h *Host) PrefetchReads(loader *cpucache.Loader, hints []kv.ReadHint) {
	var hashes [kv.MaxReadHintCount]uint64
	slots := h.names.loadSlots()
	for index, hint := range hints {
		hashes[index] = hashName(hint.Shard)
		slotPlan.Queue(loader, &slots[hashes[index]&uint64(len(slots)-1)])
	}
	loader.Run()
	var groups [kv.MaxReadHintCount]*group
	for index := range hints {
		_, groups[index] = probeSlots(slots, hashes[index], func(*group) bool { return true })
		namedGroupPlan.Queue(loader, groups[index])
	}
	loader.Run()
	records := make([]storage.RecordKey, 0, kv.MaxReadHintCount)
	for index, hint := range hints {
		if g := groups[index]; g != nil {
			gatePlan.Queue(loader, g.ReadState())
			records = append(records, storage.RecordKey{ShardID: uint64(g.id), Key: hint.Key})
		}
	}
	storage.PrefetchRecords(h.config.Engine, loader, records)
}
