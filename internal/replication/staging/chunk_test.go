package staging

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/storage/pebblestore"
)

// A pass over Pebble tables must find changes behind a long run of unchanged records, in chunks of bounded work.
func TestPassFindsSparseChangesInPebble(t *testing.T) {
	c, _, _ := startSlowCluster(t, Config{})
	directory, options := t.TempDir(), pebblestore.Options{Logger: slog.New(slog.DiscardHandler)}
	engine, err := pebblestore.Open(directory, options)
	c.check(err)
	c.check(writeBatch(engine, func(batch storage.Batch) error {
		for number := range 400 {
			record := storage.Record{Index: 1 + uint64(number/399), Value: make([]byte, 100_000)}
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, fmt.Appendf(nil, "%03d", number)), record.Append(nil))
		}
		shard.PutState(batch, &shard.State{Index: 2, Config: &shard.Config{Id: 1}}, true)
		return nil
	}))
	// Opening the store again moves its log into tables.
	c.check(engine.Close())
	engine, err = pebblestore.Open(directory, options)
	c.check(err)
	defer engine.Close()

	reader := &passReader{engine: engine, pass: &Pass{ShardId: 1, BaseIndex: 1, NeedsState: true}}
	write := &chunkWrite{id: 1, prefix: storage.PrefixData, next: &Cursor{BaseIndex: 1, HighIndex: 1}}
	target, chunkCount := c.nodes[0], 0
	for ; write.state == nil; chunkCount++ {
		result, err := reader.ReadChunk(recordstream.ReadOptions{TargetBytes: recordstream.MinChunkTargetBytes})
		c.check(err)
		write.encoded, write.cursor = result.Chunk, write.next
		c.check(write.run(target.engine))
		c.check(write.rejection)
	}
	if keyCount := target.countKeys(storage.PrefixData, 1); chunkCount != 3 || keyCount != 1 {
		t.Errorf("%d chunks carried %d records, expected 3 and 1", chunkCount, keyCount)
	}
}

func TestCursorRejectsChunksThatDoNotContinueIt(t *testing.T) {
	cursor := &Cursor{BaseIndex: 5, NextKey: []byte("k"), HighIndex: 8}
	valid := &Chunk{ShardId: 1, BaseIndex: 5, StartKey: []byte("k"), Index: 8, Horizon: 5}
	if err := cursor.checkContinues(1, valid); err != nil {
		t.Fatal(err)
	}
	for name, modify := range map[string]func(*Chunk){
		"another shard":    func(chunk *Chunk) { chunk.ShardId++ },
		"another base":     func(chunk *Chunk) { chunk.BaseIndex++ },
		"another range":    func(chunk *Chunk) { chunk.StartKey = nil },
		"an older source":  func(chunk *Chunk) { chunk.Index-- },
		"swept tombstones": func(chunk *Chunk) { chunk.Horizon++ },
	} {
		chunk := valid.CloneVT()
		modify(chunk)
		if cursor.checkContinues(1, chunk) == nil {
			t.Errorf("a chunk with %s was accepted", name)
		}
	}
}

// FuzzMessages sends a payload as every message of staging and of the link budget, and stores it as a chunk.
func FuzzMessages(f *testing.F) {
	f.Add(peer.Marshal(&recordstream.Pull{StreamId: 1, Request: peer.Marshal(&Pass{ShardId: 1, NeedsState: true}), Limit: 1 << 63, Rate: 1 << 63}))
	f.Add(peer.Marshal(&Chunk{ShardId: 1, Index: 1, Records: []byte{1, 'k', 2, 2, 'v'}, State: []byte{8, 1}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		c, sources, target := startSlowCluster(t, Config{})
		s := c.createShard(1, 10, 10, sources...)
		for _, kind := range []peer.Kind{kindPull, kindFragment, peer.KindBaseBandwidth, peer.KindBaseBandwidth + 1} {
			sources[1].loop.Send(sources[0].self.ID, peer.ClassBulk, kind, payload)
		}
		chunk := &Chunk{}
		_ = chunk.UnmarshalVT(payload) // A partly decoded chunk is a useful input too.
		for _, encoded := range [][]byte{payload, encodeChunk(chunk)} {
			c.check((&chunkWrite{id: 1, encoded: encoded, cursor: &Cursor{}}).run(memstore.New()))
		}
		c.world.RunFor(time.Second)
		target.catchUp(s)
	})
}
