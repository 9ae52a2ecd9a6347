//go:build !race

package node

import (
	"bytes"
	"log/slog"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/storage"
)

func TestCachedReadsAllocateNothing(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	encodePayload := func(line string) []byte {
		var request kv.Request
		words := bytes.Fields([]byte(line))
		if err := command.FindSpec(words[0]).Encode(&request, resp.RESP2, words); err != nil {
			t.Fatal(err)
		}
		return request.Payload
	}
	records := kvtest.NewShard()
	for _, line := range []string{"SET text newest", "XADD stream * field oldest", "XADD stream * field newest"} {
		records.Apply(command.Machine{}, 1000, encodePayload(line))
	}
	engine, err := (&Config{DataDirectory: t.TempDir(), CacheMiB: minCacheMiB, Logger: slog.Default()}).openStore(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	batch := engine.NewIndexedBatch()
	writer := storage.NewShardWriter(batch, 1)
	records.Scan(nil, nil, false, func(key, value []byte) bool {
		writer.Put(key, value)
		return true
	})
	if err := batch.Commit(false); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{"GET text", "XREVRANGE stream + - COUNT 10", "XRANGE stream - +"} {
		payload, reply := encodePayload(line), []byte(nil)
		allocationCount := testing.AllocsPerRun(1000, func() {
			reader := storage.NewShardReader(engine, 1)
			reply, _ = command.Machine{}.Read(reader, 1000, payload, reply[:0])
			reader.Release()
		})
		if allocationCount != 0 || !bytes.Contains(reply, []byte("newest")) {
			t.Errorf("%s returned %q with %v allocations, expected the newest value with none", line, reply, allocationCount)
		}
	}
}
