package multiraft_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestSimultaneousExpiryIsPacedUnlessAShardHasABacklog(t *testing.T) {
	const shardCount, backlogKeyCount, expiryDelay = 600, 2000, 20 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	var ids []shard.ID
	for index := range shardCount {
		ids = append(ids, c.CreateShard(tokyo, strconv.Itoa(index)))
	}
	busyID := c.CreateShard(tokyo, "busy")
	baseline, _ := tokyo.Host.Status(busyID)
	expiry := tokyo.Liveness.ClusterTime().Add(expiryDelay).Truncate(time.Second)
	setKey := func(key string, expiry time.Time) {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", key, "v", "PXAT", strconv.FormatInt(expiry.UnixMilli(), 10)), func(response kv.Response) {
			if response.Err != nil {
				t.Errorf("SET %s failed: %v", key, response.Err)
			}
		})
	}
	for index := range shardCount {
		setKey(fmt.Sprintf("{%d}k", index), expiry)
	}
	for index := range backlogKeyCount {
		setKey(fmt.Sprintf("{busy}%d", index), expiry.Add(-250*time.Millisecond))
	}
	countMaintained := func() (count int) {
		for _, id := range ids {
			if status, _ := tokyo.Host.Status(id); status.DeletionCount > 0 {
				count++
			}
		}
		return count
	}

	c.RunFor(expiry.Sub(tokyo.Liveness.ClusterTime()) + time.Second)
	if count := countMaintained(); count == 0 || count > shardCount/2 {
		t.Errorf("%d of %d shards deleted their key within 1s, expected some but at most half", count, shardCount)
	}
	if status, _ := tokyo.Host.Status(busyID); status.UserBytes > baseline.UserBytes+100 {
		t.Errorf("the shard with %d expired keys has %d bytes after 1s, expected about %d", backlogKeyCount, status.UserBytes, baseline.UserBytes)
	}
	c.WaitUntil("all shards have deleted their key", 5*time.Second, func() bool { return countMaintained() == shardCount })
}

func TestRemovalOfDeletedMembersIsPacedOnANearlyFullDisk(t *testing.T) {
	t.Run("one set", func(t *testing.T) { checkPacedRemoval(t, "{a}set") })
	t.Run("several sets", func(t *testing.T) { checkPacedRemoval(t, "{a}set1", "{a}set2", "{a}set3", "{a}set4") })
}

func checkPacedRemoval(t *testing.T, keys ...string) {
	t.Helper()
	const memberCount, memberBytes = 8000, 1000
	usage := diskspace.Usage{AvailableBytes: 1 << 30, SizeBytes: 1 << 30}
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) { return usage, nil }
	}})
	tokyo := c.Node("tokyo")
	id := c.CreateShard(tokyo, "a")
	for first := 0; first < memberCount; first += 500 {
		command := []string{"SADD", keys[first/500%len(keys)]}
		for offset := range 500 {
			command = append(command, fmt.Sprintf("%0*d", memberBytes, first+offset))
		}
		c.MustRun(tokyo, command...)
	}
	countUserBytes := func() uint64 {
		status, _ := tokyo.Host.Status(id)
		return status.UserBytes
	}
	usage.AvailableBytes = 200 << 20
	c.RunFor(3 * time.Second)
	c.MustRun(tokyo, append([]string{"DEL"}, keys...)...)
	c.RunFor(10 * time.Second)
	if userBytes := countUserBytes(); userBytes < memberCount*memberBytes/2 {
		t.Errorf("the shard has %d bytes after 10s, expected over half of %d", userBytes, memberCount*memberBytes)
	}
	deletion := []string{"DEL"}
	for index := range 1000 {
		deletion = append(deletion, fmt.Sprint("{a}missing", index))
	}
	for endTime := c.Now() + 20*time.Second; c.Now() < endTime; {
		previousBytes := countUserBytes()
		c.MustRun(tokyo, deletion...)
		if removedBytes := previousBytes - countUserBytes(); removedBytes > 1<<20 {
			t.Fatalf("%d bytes were removed at once beside further writes, expected at most one entry's 1 MiB", removedBytes)
		}
	}
	if userBytes := countUserBytes(); userBytes < memberCount*memberBytes/4 {
		t.Errorf("the shard has %d bytes after 20s of further writes, expected over a quarter of %d", userBytes, memberCount*memberBytes)
	}
	c.WaitUntil("all members are removed", 2*time.Minute, func() bool { return countUserBytes() < memberBytes })
}

func TestSlowMaintenanceGetsFewEntriesAtOnce(t *testing.T) {
	const keyCount, expiryDelay = 30_000, 20 * time.Second
	// Entries cost no virtual time, so the links make each plan slow.
	c := virtualcluster.Start(t, virtualcluster.Options{RoundTrip: 420 * time.Millisecond})
	tokyo := c.Node("tokyo")
	id := c.CreateShard(tokyo, "a")
	expiry := tokyo.Liveness.ClusterTime().Add(expiryDelay)
	for index := range keyCount {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", fmt.Sprint("{a}", index), "v", "PXAT", strconv.FormatInt(expiry.UnixMilli(), 10)), func(response kv.Response) {
			if response.Err != nil {
				t.Fatal(response.Err)
			}
		})
		c.RunFor(500 * time.Microsecond)
	}
	write := []string{"MSET"}
	for index := range 1000 {
		write = append(write, fmt.Sprint("{a}other", index), "v")
	}
	countDeletedKeys := func() uint64 {
		status, _ := tokyo.Host.Status(id)
		return status.DeletionCount / 2 // Each key also has a timer.
	}
	c.RunFor(expiry.Sub(tokyo.Liveness.ClusterTime()))
	for endTime := c.Now() + 20*time.Second; countDeletedKeys() < keyCount; {
		previousCount := countDeletedKeys()
		tokyo.Executor.Submit(c.NewRequest(tokyo, write...), func(kv.Response) {})
		c.RunFor(50 * time.Millisecond)
		if deletedCount := countDeletedKeys() - previousCount; deletedCount > 5000 || c.Now() > endTime {
			t.Fatalf("%d keys were deleted at once after %d, expected at most 5000 at once and all within 20s", deletedCount, previousCount)
		}
	}
}

func TestWriteFloodDoesNotStarveMaintenance(t *testing.T) {
	const valueBytes, writesPerSecond, maxKeyCount = 1000, 3000, 1000
	c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: 5, Settings: `{"link_mbit_s": 5}`})
	tokyo, value := c.Node("tokyo"), strings.Repeat("x", valueBytes)
	id, successCount := c.CreateShard(tokyo, "a"), 0
	// For 20 s, the flood is five times what a link carries.
	for index := range 20 * writesPerSecond {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", fmt.Sprint("{a}", index), value, "PX", "100"), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
		if index%10 == 0 {
			c.RunFor(10 * time.Second / writesPerSecond)
		}
	}
	if status, _ := tokyo.Host.Status(id); status.UserBytes > maxKeyCount*valueBytes || successCount < 10*maxKeyCount {
		t.Errorf("about %d of %d written keys remain, expected at most %d of at least %d", status.UserBytes/valueBytes, successCount, maxKeyCount, 10*maxKeyCount)
	}
}
