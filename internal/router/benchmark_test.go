package router

import (
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// BenchmarkWrite measures both routers of a 300-byte write, together with the fake replica and the virtual network.
func BenchmarkWrite(b *testing.B) {
	const pipelineLength = 64
	for name, id := range map[string]topology.NodeID{"local": 1, "forwarded": 2} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, 0)
			group := f.addShard("s")
			payload, keys, pendingCount := make([]byte, 300), kv.Keys{Hashes: []uint64{1}}, 0
			done := func(response kv.Response) {
				if pendingCount--; response.Err != nil {
					b.Fatal(response.Err)
				}
			}
			for b.Loop() {
				f.routers[id].Submit(&kv.Request{Shard: "s", Write: true, Keys: keys, Payload: payload, Deadline: f.nodes[id].Now().Add(clientDeadline)}, done)
				if pendingCount++; pendingCount == pipelineLength {
					f.world.RunUntil(clientDeadline, func() bool { return pendingCount == 0 })
					group.applied, f.demand = group.applied[:0], f.demand[:0]
				}
			}
			sentBytes, _ := f.nodes[id].Traffic("a", peer.ClassReplication)
			b.ReportMetric(float64(sentBytes)/float64(b.N), "sent-B/op")
		})
	}
}
