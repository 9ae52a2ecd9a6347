package clients_test

import (
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

func TestGoRedisClusterLeavesASilentNode(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	substitute, slot := servertest.StartServer(t, server.Config{}), topology.ComputeSlot("k")
	substitute.AssignRanges(topology.SlotRange{Last: slot - 1, Node: substitute.Self()},
		topology.SlotRange{First: slot, Last: topology.SlotCount - 1, Node: topology.Node{ID: 1 << 40, ClientAddress: silent.Addr().String()}})
	openClient := func(reloadInterval time.Duration) *redis.ClusterClient {
		c := redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{substitute.Address}, MaxRetries: -1, MaxRedirects: -1, ReadTimeout: time.Second, ClusterStateReloadInterval: reloadInterval,
		})
		t.Cleanup(func() { c.Close() })
		testwait.Until(t, "the client has the slot map", func() bool {
			_, err := c.MasterForKey(t.Context(), "k")
			return err == nil
		})
		return c
	}
	withDefault, withInterval := openClient(0), openClient(time.Second)
	substitute.AssignAllSlots(substitute.Self())
	end := time.Now().Add(5 * time.Second)
	testwait.Until(t, "the client reads at the substitute", func() bool { return withInterval.Exists(t.Context(), "k").Err() == nil })
	knownbug.ExpectIntermittentFailure(t, "journal/bugs/clients/go_redis_cluster_stays_at_dead_node.md", `i/o timeout`, func() error {
		for {
			if err := withDefault.Exists(t.Context(), "k").Err(); err == nil || time.Now().After(end) {
				return err
			}
		}
	})
}
