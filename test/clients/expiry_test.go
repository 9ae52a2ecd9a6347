package clients_test

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestExpiryWithAWrongClockInOneRegion(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	ctx, tokyo, frankfurt := t.Context(), newSunkvClient(t, cluster, "tokyo"), newSunkvClient(t, cluster, "frankfurt")
	if err := errors.Join(
		tokyo.Set(ctx, "{acme}session", "open", time.Hour).Err(),
		cluster.StartFault(devcluster.Fault{Action: "clock_step", Target: "frankfurt", Value: (5 * time.Hour).Seconds()}),
	); err != nil {
		t.Fatal(err)
	}
	for _, regions := range [][2]string{{"tokyo", "frankfurt"}, {"frankfurt", "tokyo"}} {
		pinShard(t, cluster, "acme", regions[0], regions[1])
		if err := frankfurt.Set(ctx, "{acme}presence", "online", 300*time.Millisecond).Err(); err != nil {
			t.Fatal(err)
		}
		testwait.Until(t, "the short-lived key expires", func() bool { return errors.Is(frankfurt.Get(ctx, "{acme}presence").Err(), redis.Nil) })
		for _, node := range cluster.Nodes() {
			values, err := newSunkvClient(t, cluster, node.Region).MGet(ctx, "{acme}session", "{acme}presence").Result()
			if err != nil || values[0] != "open" || values[1] != nil {
				t.Fatalf("with the leader in %s, MGET in %s returned %v and error %v, expected only the session", regions[0], node.Region, values, err)
			}
		}
	}
}
