package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
)

// FuzzPeerMessages hands one payload to the handler of every kind of message. The cluster must keep serving.
func FuzzPeerMessages(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte("\x00\x01\x02\x03\x04\x05\x06\x07\x08\x0a\x02\x08\x01\x12\x00"))
	for kind := range replica.Kind_name {
		f.Add(peer.Marshal(&replica.Batch{Messages: []*replica.Message{{
			ShardId: 2, From: 1, To: 2, Kind: replica.Kind(kind), Term: 1, Commit: 9, Entries: []*raftlog.Entry{{Term: 1, Data: []byte{0xff}}},
		}}}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})
		tokyo := c.Node("tokyo")
		c.CreateShard(tokyo, "s")
		for kind := range peer.KindBaseUpgrade + peer.KindsPerService {
			c.Node("mumbai").Send(tokyo.ID(), peer.ClassReplication, kind, append([]byte(nil), payload...))
		}
		c.RunFor(3 * time.Second)
		if reply := c.MustRun(tokyo, "GET", "{s}seed"); reply != encodeBulk("seed") {
			t.Errorf("GET returned %q", reply)
		}
	})
}
