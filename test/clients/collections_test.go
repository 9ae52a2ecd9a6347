package clients_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestCollectionsSurviveBackupAndRestore(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	ctx, c := t.Context(), newSunkvClient(t, cluster, "tokyo")
	if _, err := c.Pipelined(ctx, func(block redis.Pipeliner) error {
		for index := range 200 {
			user := fmt.Sprint("user", index)
			block.SAdd(ctx, "{acme}members", user)
			block.ZIncrBy(ctx, "{acme}ranking", float64(index)/2, user)
			block.HSetEXWithArgs(ctx, "{acme}presence", &redis.HSetEXOptions{ExpirationType: redis.HSetEXExpirationEXAT, ExpirationVal: 4e9}, user, "online")
			block.XAdd(ctx, &redis.XAddArgs{Stream: "{acme}channel", MaxLen: 150, Values: []string{"from", user}})
		}
		block.SAdd(ctx, "{acme}admins", "user3", "other")
		return block.ZInterStore(ctx, "{acme}top", &redis.ZStore{Keys: []string{"{acme}ranking", "{acme}admins"}}).Err()
	}); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "backup")
	for _, arguments := range [][]string{{"shard", "check", "acme"}, {"backup", path}, {"shard", "drop", "acme", "--yes"}, {"restore", path}} {
		if output, err := processcluster.RunCommand(t, append(arguments, "--admin", cluster.Nodes()[0].AdminAddress)...); err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
	}
	streamInfo, err := c.XInfoStream(ctx, "{acme}channel").Result()
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff([]any{
		[]bool{true, false}, redis.RankScore{Rank: 100, Score: 49.5}, []redis.Z{{Member: "user3", Score: 2.5}}, []int64{4e9, -2}, int64(150), int64(200),
	}, []any{
		c.SMIsMember(ctx, "{acme}members", "user7", "other").Val(), c.ZRevRankWithScore(ctx, "{acme}ranking", "user99").Val(),
		c.ZRangeWithScores(ctx, "{acme}top", 0, -1).Val(), c.HExpireTime(ctx, "{acme}presence", "user7", "other").Val(), streamInfo.Length, streamInfo.EntriesAdded,
	}); difference != "" {
		t.Fatalf("replies after the restore (-expected +actual):\n%s", difference)
	}
	c.HPExpire(ctx, "{acme}presence", 50*time.Millisecond, "user7")
	testwait.Until(t, "the field expires", func() bool { return c.HLen(ctx, "{acme}presence").Val() == 199 })
}
