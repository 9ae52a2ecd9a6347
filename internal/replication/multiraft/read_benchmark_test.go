package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func BenchmarkTryRead(b *testing.B) {
	cluster := virtualcluster.Start(b, virtualcluster.Options{})
	leader := cluster.Nodes[0]
	cluster.CreateShard(leader, "s")
	cluster.MustRun(leader, "SET", "{s}key", "value")
	cluster.RunFor(time.Second)
	request, buffer := cluster.NewRequest(leader, "GET", "{s}key"), make([]byte, 0, 64)
	b.ReportAllocs()
	for b.Loop() {
		if _, ok := leader.Host.TryRead(request, buffer); !ok {
			b.Fatal("TryRead refused GET at an idle leader")
		}
	}
}
