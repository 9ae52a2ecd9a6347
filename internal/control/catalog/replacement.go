package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Replace gives the base name of archived, which has renamed itself, to its successor, and records the archive in the
// same write. It yields the record of the base name afterwards, or nil. If that still has the id of archived, the
// successor was dropped, and no later call can succeed.
func (c *Catalog) Replace(archived *shard.Config, deadline mono.Time, done func(*shard.Config, error)) {
	name := topology.FindBaseName(string(archived.Name))
	recordShard, ok := c.findRecordShard(name, done)
	if !ok {
		return
	}
	replacement := &Replacement{
		ReplacedId: archived.Id, SuccessorId: archived.Settings.SuccessorId, Placement: archived.Settings.Placement, BaseIncarnation: recordShard.Incarnation,
	}
	request := &Request{Key: []byte(name), Replacement: replacement, ShardId: recordShard.Id}
	c.store.submit(string(recordShard.Name), request, deadline, expectOneRecord(func(record *Record, err error) { done(decodeConfig(record, err)) }))
}

// applyReplacement returns the encoded Result of Replace. The record of the incoming name stays, because commands reach
// the successor by that name until it has renamed itself.
func applyReplacement(txn kv.Txn, request *Request) []byte {
	if isUnreconciled(txn, request) {
		return encodeRefusal()
	}
	name, replacement := string(request.Key), request.Replacement
	if replacement.IsCancellation {
		return applyCancellation(txn, request)
	}
	record := readRecord(txn, request.Key)
	replaced, _ := unmarshalConfig(record.Value)
	incomingRecord := readRecord(txn, []byte(topology.FormatIncomingName(name, replacement.ReplacedId)))
	successor, _ := unmarshalConfig(incomingRecord.Value)
	if replaced != nil && replaced.Id == replacement.ReplacedId && successor != nil && successor.Id == replacement.SuccessorId && !incomingRecord.IsCanceled {
		// With the generation 0, neither record starts a replica, whose first state would have the wrong name.
		replaced.Name, replaced.Generation = []byte(topology.FormatArchiveName(name, replaced.Id)), 0
		archiveRecord := readRecord(txn, replaced.Name)
		updateReservedCount(txn, archiveRecord.IsReserved, false)
		// The archive keeps its incarnation, which that of a later shard of its name must exceed.
		txn.Put(replaced.Name, peer.Marshal(&Record{Version: max(archiveRecord.Version, record.Version) + 1, Value: peer.Marshal(replaced)}))

		version := record.Version + 1
		successor.Name, successor.Generation = request.Key, 0
		successor.Incarnation = max(replacement.BaseIncarnation+version, replaced.Incarnation+1)
		successor.Settings = cmp.Or(successor.Settings, &shard.Settings{})
		successor.Settings.ReplacedId, successor.Settings.Placement = replaced.Id, replacement.Placement
		record = &Record{Version: version, Value: peer.Marshal(successor)}
		txn.Put(request.Key, peer.Marshal(record))
	}
	return peer.Marshal(&Result{Records: []*Record{record}})
}

// CancelReplacement makes each later Replace refuse the shard of the record incoming as its successor.
func (c *Catalog) CancelReplacement(incoming *shard.Config, deadline mono.Time, done func(error)) {
	if recordShard, ok := c.findRecordShard(string(incoming.Name), func(_ *shard.Config, err error) { done(err) }); ok {
		request := &Request{Key: incoming.Name, Replacement: &Replacement{SuccessorId: incoming.Id, IsCancellation: true}, ShardId: recordShard.Id}
		c.store.submit(string(recordShard.Name), request, deadline, expectOneRecord(func(_ *Record, err error) { done(err) }))
	}
}

// applyCancellation keeps the record's version, so that a concurrent erasure still applies.
func applyCancellation(txn kv.Txn, request *Request) []byte {
	record := readRecord(txn, request.Key)
	if incoming, _ := unmarshalConfig(record.Value); incoming != nil && incoming.Id == request.Replacement.SuccessorId {
		record.IsCanceled = true
		txn.Put(request.Key, peer.Marshal(record))
	}
	return peer.Marshal(&Result{Records: []*Record{record}})
}

// LookupCanceled yields the record of incomingName if CancelReplacement has applied to it, and otherwise nil.
func (c *Catalog) LookupCanceled(incomingName string, deadline mono.Time, done func(*shard.Config, error)) {
	if recordShard, ok := c.findRecordShard(incomingName, done); ok {
		c.store.Get(string(recordShard.Name), incomingName, deadline, func(record *Record, err error) {
			if record.GetIsCanceled() {
				done(decodeConfig(record, err))
			} else {
				done(nil, err)
			}
		})
	}
}

// ReleaseName erases the record of name if it has shard id, which lives on under another name. The placeholder omits
// that id, because a reconciliation deletes the shard in a placeholder.
func (c *Catalog) ReleaseName(name string, id uint64, deadline mono.Time, done func(error)) {
	c.eraseRecord(&shard.Config{Id: id, Name: []byte(name)}, func(recorded *shard.Config) *Record {
		return &Record{Placeholder: encodePlaceholder(&shard.Config{Name: recorded.Name, Incarnation: recorded.Incarnation})}
	}, deadline, done)
}

// FindOtherName yields the name other than name under which shard id is recorded after a replacement, or "". A replica
// that was down during the replacement, and a retained copy, still have the former name.
func (c *Catalog) FindOtherName(name string, id uint64, deadline mono.Time, done func(string, error)) {
	baseName := topology.FindBaseName(name)
	candidates := slices.DeleteFunc([]string{baseName, topology.FormatArchiveName(baseName, id)}, func(candidate string) bool { return candidate == name })
	recordShard, ok := c.findRecordShard(baseName, func(_ *shard.Config, err error) { done("", err) })
	if !ok {
		return
	}
	var checkNext func(remaining []string)
	checkNext = func(remaining []string) {
		c.store.ForReconciliation().Get(string(recordShard.Name), remaining[0], deadline, func(record *Record, err error) {
			switch config, err := decodeConfig(record, err); {
			case config != nil && config.Id == id:
				done(remaining[0], nil)
			case err != nil:
				done("", err)
			case len(remaining) == 1:
				done("", nil)
			default:
				checkNext(remaining[1:])
			}
		})
	}
	checkNext(candidates)
}

// ListDetachedNames yields the names of the archives and the incoming shards of baseName, including reserved ones.
func (c *Catalog) ListDetachedNames(baseName string, deadline mono.Time, done func([]string, error)) {
	const pageSize = 16
	recordShard, ok := c.findRecordShard(baseName, func(_ *shard.Config, err error) { done(nil, err) })
	if !ok {
		return
	}
	var names []string
	prefix := []byte(baseName + topology.SystemShardPrefix)
	var readPage func(startKey []byte)
	readPage = func(startKey []byte) {
		c.store.ForReconciliation().submit(string(recordShard.Name), &Request{Key: startKey, Limit: pageSize}, deadline, func(page *Result, err error) {
			for _, record := range page.Records {
				var config *shard.Config
				if config, err = decodeListedConfig(record, err); bytes.HasPrefix(config.GetName(), prefix) {
					names = append(names, string(config.Name))
				}
			}
			if err == nil && bytes.HasPrefix(page.NextKey, prefix) {
				readPage(page.NextKey)
			} else {
				done(names, err)
			}
		})
	}
	readPage(prefix)
}
