package catalog

import (
	"bytes"
	"encoding/binary"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	kindStart = peer.KindBaseCatalog + iota
	kindFind
	kindStartNotice
)

const (
	// sweepInterval separates two looks at a queue of creations that was empty or could not be finished.
	sweepInterval = 10 * time.Second
	sweepTimeout  = 5 * time.Second
	// sweepPageSize keeps the messages of one sweep small beside live traffic, and pageInterval paces a long queue.
	sweepPageSize = 128
	pageInterval  = 250 * time.Millisecond
)

// confirmedIndexKey holds the index up to which creations have left the queue, and prefixes the keys of the queue. No
// user shard's name starts with it.
var confirmedIndexKey = []byte(topology.SystemShardPrefix + "creation")

func encodeCreationKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(bytes.Clone(confirmedIndexKey), index)
}

// scanCreations visits the queue from firstIndex to lastIndex. It starts after the deleted keys, which a scan would step over.
func scanCreations(reader kv.Reader, firstIndex, lastIndex uint64, visit func(index uint64, name []byte) bool) {
	firstIndex = max(firstIndex, readRecord(reader, confirmedIndexKey).Version+1)
	reader.Scan(encodeCreationKey(firstIndex), append(encodeCreationKey(lastIndex), 0), false, func(key, name []byte) bool {
		return visit(binary.BigEndian.Uint64(key[len(confirmedIndexKey):]), name)
	})
}

func listCreations(reader kv.Reader, firstIndex uint64) *Result {
	result, names := &Result{ReservedCount: readRecord(reader, reservedCountKey).Version}, [][]byte(nil)
	scanCreations(reader, firstIndex, ^uint64(0), func(index uint64, name []byte) bool {
		result.Indexes, names = append(result.Indexes, index), append(names, bytes.Clone(name))
		return len(names) < sweepPageSize
	})
	for _, name := range names {
		result.Records = append(result.Records, readRecord(reader, name))
	}
	return result
}

func dequeueCreations(txn kv.Txn, lastIndex uint64) {
	var indexes []uint64
	scanCreations(txn, 0, lastIndex, func(index uint64, _ []byte) bool {
		indexes = append(indexes, index)
		return len(indexes) < sweepPageSize
	})
	for _, index := range indexes {
		txn.Delete(encodeCreationKey(index))
	}
	if len(indexes) > 0 {
		txn.Put(confirmedIndexKey, peer.Marshal(&Record{Version: indexes[len(indexes)-1]}))
	}
}

// Host is what finishing creations needs of the node's replicas.
type Host interface {
	shard.Host
	// HasStarted reports whether this node has, or has had, a replica of id.
	HasStarted(id shard.ID) bool
}

// FinishCreations makes the leader of each record shard start the shards whose creator failed after writing the
// record. A shard without replicas is never repaired, so it would be permanently lost with two of its first voters.
func (c *Catalog) FinishCreations(network peer.Network, host Host) {
	f := &finisher{catalog: c, host: host}
	c.reservedCounts = make(map[int]int)
	c.startMethod = peer.NewMethod(c.store.Loop, network, kindStart, serveReplicaQueries(f.startReplica))
	f.timer = c.store.Loop.NewTimer(func() { f.sweep(1, sweepInterval) })
	f.timer.Reset(sweepInterval)
}

type finisher struct {
	catalog *Catalog
	host    Host
	timer   eventloop.Timer
}

// startReplica reports whether the replica had been started. One that starts now is not durable yet, so only the next
// sweep counts it.
func (f *finisher) startReplica(config *shard.Config) bool {
	wasStarted := f.host.HasStarted(config.ShardID())
	f.host.CreateShard(config)
	return wasStarted
}

func isLeader(host shard.Host, config *shard.Config) bool {
	status, _ := host.Status(config.ShardID())
	return status.IsLeader
}

// sweep handles one page of each record shard from position on that this node leads, and then waits for delay.
func (f *finisher) sweep(position int, delay time.Duration) {
	systemShards, store := f.catalog.cluster.SystemShards(), f.catalog.store
	for position < len(systemShards) && !isLeader(f.host, systemShards[position]) {
		delete(f.catalog.reservedCounts, position)
		position++
	}
	if position >= len(systemShards) {
		f.timer.Reset(delay)
		return
	}
	name := string(systemShards[position].Name)
	store.submit(name, &Request{ListsCreations: true}, store.Loop.Now().Add(sweepTimeout), func(page *Result, err error) {
		if err == nil {
			f.catalog.reservedCounts[position] = int(page.ReservedCount)
		}
		f.askVoters(page.Records, func(finishedCount int) {
			if finishedCount == 0 {
				f.sweep(position+1, delay)
				return
			}
			if finishedCount == sweepPageSize {
				delay = pageInterval
			}
			// After a failure, the next sweep finds the same page.
			store.submit(name, &Request{ConfirmedIndex: page.Indexes[finishedCount-1]}, store.Loop.Now().Add(sweepTimeout), func(*Result, error) {
				f.sweep(position+1, delay)
			})
		})
	})
}

// askVoters asks the first voters of records to start. done gets the number of leading records that need nothing more:
// a majority of their voters has started, or all that are not lost. Those then report that the shard has no quorum.
func (f *finisher) askVoters(records []*Record, done func(finishedCount int)) {
	var queries replicaQueries
	lostCounts := make([]int, len(records))
	for position, record := range records {
		config, _ := decodeConfig(record, nil)
		lostCounts[position] = shard.VoterCount
		for _, member := range config.GetMembers() {
			if f.catalog.cluster.Health(member.Node()) != topology.Lost {
				lostCounts[position]--
				queries.addQuery(member.Node(), position)
			}
		}
	}
	queries.run(f.catalog.startMethod, records, func(startedCounts []int, _ bool) {
		count := 0
		for count < len(records) && startedCounts[count] >= min(shard.VoterCount/2+1, shard.VoterCount-lostCounts[count]) {
			count++
		}
		done(count)
	})
}
