package catalog

import (
	"cmp"
	"maps"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// reservedCountKey holds a Record whose version is the number of reserved names in its shard.
var reservedCountKey = []byte(topology.SystemShardPrefix + "reserved")

func updateReservedCount(txn kv.Txn, wasReserved, isReserved bool) {
	if wasReserved == isReserved {
		return
	}
	counter := readRecord(txn, reservedCountKey)
	if isReserved {
		counter.Version++
	} else {
		counter.Version--
	}
	txn.Put(reservedCountKey, peer.Marshal(counter))
}

// AddReservedCount adds the counter of reserved names to the rebuilt records of a record shard.
func AddReservedCount(records map[string]*Record) {
	counter := &Record{}
	for _, record := range records {
		if record.IsReserved {
			counter.Version++
		}
	}
	records[string(reservedCountKey)] = counter
}

// CountReservedNames returns the reserved names of the record shards that host leads. It lags by up to sweepInterval.
func (c *Catalog) CountReservedNames(host shard.Host) (total int) {
	for position, count := range c.reservedCounts {
		if isLeader(host, c.cluster.SystemShards()[position]) {
			total += count
		}
	}
	return total
}

// SetReserved reserves up to MaxPageSize names for a restore, or releases them. It skips the names of existing shards.
func (c *Catalog) SetReserved(names []string, isReserved bool, deadline mono.Time, done func(error)) {
	systemShards := c.cluster.SystemShards()
	if len(systemShards) == 0 {
		c.store.Loop.Defer(func() { done(errNotJoined) })
		return
	}
	keys := make(map[int][][]byte)
	for _, name := range names {
		index := FindRecordShardIndex(systemShards, name)
		keys[index] = append(keys[index], []byte(name))
	}
	pendingCount, firstErr := len(keys)+1, error(nil)
	finish := func(_ *Result, err error) {
		firstErr = cmp.Or(firstErr, err)
		if pendingCount--; pendingCount == 0 {
			done(firstErr)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(keys)) {
		c.store.submit(string(systemShards[index].Name), &Request{ReservationKeys: keys[index], IsReserved: isReserved}, deadline, finish)
	}
	c.store.Loop.Defer(func() { finish(nil, nil) })
}

// applyReservations raises the version of each record that it changes, which fails a concurrent creation.
func applyReservations(txn kv.Txn, request *Request) {
	for _, key := range request.ReservationKeys {
		record := readRecord(txn, key)
		if len(record.Value) > 0 || record.IsReserved == request.IsReserved {
			continue
		}
		if len(record.Placeholder) == 0 {
			record.Placeholder = peer.Marshal(&shard.Config{Name: key})
		}
		updateReservedCount(txn, record.IsReserved, request.IsReserved)
		record.Version, record.IsReserved = record.Version+1, request.IsReserved
		txn.Put(key, peer.Marshal(record))
	}
}
