package operations

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// stateWriters appends unique members to a set at every node. Each block also reads the key that tells the two states apart.
type stateWriters struct {
	hasSwitched atomic.Bool
	mutex       sync.Mutex
	// acknowledged holds the members by the state that their block has read.
	acknowledged map[string][]string
}

func (w *stateWriters) run(ctx context.Context, t *testing.T, node devcluster.Node) {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer client.Close()
	for number := 0; ctx.Err() == nil; number++ {
		isAfterSwitch, member := w.hasSwitched.Load(), fmt.Sprint(node.Name, ":", number)
		state, err := client.Get(ctx, "{acme}state").Result()
		if errors.Is(err, redis.Nil) || err == nil && isAfterSwitch && state != "saved" {
			t.Errorf("%s read %q with the error %v, and the switch was known before: %t", node.Name, state, err, isAfterSwitch)
			return
		}
		replies, err := client.TxPipelined(ctx, func(block redis.Pipeliner) error {
			block.Get(ctx, "{acme}state")
			block.SAdd(ctx, "{acme}members", member)
			return nil
		})
		if err == nil {
			state = replies[0].(*redis.StringCmd).Val()
			w.hasSwitched.CompareAndSwap(false, state == "saved")
			w.mutex.Lock()
			w.acknowledged[state] = append(w.acknowledged[state], member)
			w.mutex.Unlock()
		}
	}
}

func (w *stateWriters) countAcknowledged(state string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.acknowledged[state])
}

func TestReplaceWhileClientsWriteAndANodeRestarts(t *testing.T) {
	t.Parallel()
	path, archivePath := filepath.Join(t.TempDir(), "all.backup"), filepath.Join(t.TempDir(), "archive.backup")
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	f.writeSample()
	f.runRedis("SET", "{acme}state", "saved")
	f.expectOutput("Saved 3 shards", "backup", path)
	f.runRedis("SET", "{acme}state", "damaged")
	f.runRedis("DEL", "{acme}string")

	f.expectFailure("exactly one --shard", "restore", path, "--replace", "--yes")
	f.expectFailure("nothing was changed", "restore", path, "--shard", "acme", "--replace")
	f.expectFailure("exists with other data", "restore", path, "--shard", "acme", "--as", "resident")
	f.expectOutput("Restored 1 of 1", "restore", path, "--shard", "acme", "--as", "preview")
	f.expectReply("[saved value]", "MGET", "{preview}state", "{preview}string")
	f.expectReply("damaged", "GET", "{acme}state")

	ctx, stop := context.WithCancel(t.Context())
	writers := &stateWriters{acknowledged: make(map[string][]string)}
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	for _, node := range f.Nodes() {
		group.Go(func() { writers.run(ctx, t, node) })
	}
	testwait.Until(t, "clients write to the damaged shard", func() bool { return writers.countAcknowledged("damaged") > 50 })
	restart := f.killRegion("frankfurt")
	var summary struct{ Replacement adminapi.Restored }
	f.decodeOutput(&summary, "restore", path, "--shard", "acme", "--replace", "--yes")
	writers.hasSwitched.Store(true)
	restart()
	returned := processcluster.NewRedisClient(t, f.Nodes()[1])
	testwait.Until(t, "the returned node serves, and clients write to the new shard", func() bool {
		return returned.Get(ctx, "{acme}state").Val() == "saved" && writers.countAcknowledged("saved") > 50
	})
	stop()
	group.Wait()

	archiveName := summary.Replacement.ArchiveName
	f.expectOutput("An earlier run has replaced", "restore", path, "--shard", "acme", "--replace", "--yes")
	f.checkSample()
	f.expectOutput(archiveName, "shard", "list")
	f.expectOutput(": equal", "shard", "check", archiveName)
	f.expectOutput("Saved 5 shards", "backup", archivePath)
	f.expectOutput("Restored 1 of 1", "restore", archivePath, "--shard", archiveName, "--as", "damaged")
	for state, key := range map[string]string{"damaged": "{damaged}members", "saved": "{acme}members"} {
		members := strings.Fields(strings.Trim(f.runRedis("SMEMBERS", key), "[]"))
		slices.Sort(members)
		for _, member := range writers.acknowledged[state] {
			if _, found := slices.BinarySearch(members, member); !found {
				t.Fatalf("%s lacks the acknowledged member %s", key, member)
			}
		}
	}

	f.expectOutput("Replaced shard", "restore", path, "--shard", "acme", "--replace", "--again", "--yes")
	f.expectReply("0", "SCARD", "{acme}members")
	f.expectOutput("Dropped", "shard", "drop", archiveName, "--yes")
	f.expectOutput("Replaced shard", "restore", archivePath, "--shard", archiveName, "--as", "acme", "--replace", "--yes")
	f.expectReply("damaged", "GET", "{acme}state")

	f.expectOutput("acme}archive-", "shard", "copies", "acme")
	f.expectOutput("Dropped", "shard", "drop", "acme", "--yes")
	if output, err := f.runCommand("shard", "list"); err != nil || strings.Contains(output, "acme") {
		t.Fatalf("shards after the drop = %q, %v, expected no archive of acme", output, err)
	}
}

func TestRefusedRestoreReportsOnlyTheNamesThatItHasReserved(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions}), filepath.Join(t.TempDir(), "all.backup")
	f.runRedis("SET", "{saved}key", "value")
	f.runRedis("SET", "{live}key", "value")
	f.expectOutput("Saved 2 shards", "backup", path)
	if _, err := f.runCommand("restore", path, "--shard", "saved", "--as", "live"); err == nil || strings.Contains(err.Error(), "Reserved") {
		t.Errorf("the restore under the name of a live shard = %v, expected a failure without a reservation", err)
	}
	f.expectOutput("Dropped", "shard", "drop", "saved", "--yes")
	f.expectFailure("Reserved 1 shard name. Each refuses requests until it is restored.\n1 name has a shard already.", "restore", path)
}
