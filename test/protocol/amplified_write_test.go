package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/spec"
	"sunkv/internal/testing/virtualcluster"
)

// smallDiskBytes has a reserve of half its size.
const smallDiskBytes = 64 << 20

// startSmallDisks starts three nodes whose disks hold their records. It fails the test if one is ever full.
func startSmallDisks(t *testing.T) *virtualcluster.Cluster {
	var c *virtualcluster.Cluster
	// A disk of the documented minimum has free space for the writes between two measurements. This one is measured in every round trip.
	options := longLinks
	options.Regions = []string{"tokyo", "singapore", "mumbai"}
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			usage := diskspace.Usage{AvailableBytes: smallDiskBytes, SizeBytes: smallDiskBytes}
			if c != nil {
				usage.AvailableBytes -= int64(c.Node(config.Self.Name).Host.ReplicaBytes())
			}
			if usage.AvailableBytes <= 0 {
				t.Fatalf("the records of %s exceed its disk by %d bytes", config.Self.Name, -usage.AvailableBytes)
			}
			return usage, nil
		}
	}
	c = virtualcluster.Start(t, options)
	return c
}

// submitPadding submits writeCount small commands that each store 1 MB, and returns the keys of those that succeed.
func submitPadding(c *virtualcluster.Cluster, client *node, shardName string, writeCount int) (storedKeys *[]string) {
	storedKeys = new([]string)
	for index := range writeCount {
		key := fmt.Sprintf("{%s}%v:%d", shardName, c.Now(), index)
		client.Executor.Submit(c.NewRequest(client, "SETRANGE", key, "1000000", "x"), func(response kv.Response) {
			if response.Err == nil {
				*storedKeys = append(*storedKeys, key)
			}
		})
	}
	return storedKeys
}

func TestPipelinedAmplifiedWritesFitOnTheDisk(t *testing.T) {
	for _, shardCount := range []int{1, 12} {
		c := startSmallDisks(t)
		for index := range shardCount {
			c.CreateShard(c.Nodes[index%3], formatShardName(index))
		}
		var storedKeys []*[]string
		for range 10 {
			for index := range shardCount {
				storedKeys = append(storedKeys, submitPadding(c, c.Nodes[index%3], formatShardName(index), 120/shardCount))
			}
			c.RunFor(3 * time.Second)
		}
		if _, err := c.Run(c.Nodes[0], "SET", "{s0}key", "refused"); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("with %d shards, SET returned %v, expected the disk to be at its reserve", shardCount, err)
		}
		for _, keys := range storedKeys {
			for _, key := range *keys {
				c.MustRun(c.Nodes[0], "DEL", key)
			}
		}
		c.RunFor(3 * time.Second)
		c.MustRun(c.Nodes[0], "SETRANGE", "{s0}key", "1000000", "x")
	}
}

func TestPipelinedScriptsFitOnTheDisk(t *testing.T) {
	const shardCount = 8
	c := startSmallDisks(t)
	for index := range shardCount {
		c.CreateShard(c.Nodes[0], formatShardName(index))
	}
	successCount := 0
	for index := range 20 * shardCount {
		key := fmt.Sprintf("{%s}%d", formatShardName(index%shardCount), index)
		c.Nodes[0].Executor.Submit(c.NewRequest(c.Nodes[0], "EVAL", "for i = 1, 3 do redis.call('SET', KEYS[1] .. ':' .. i, string.rep('x', 4e6)) end", "1", key), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	if c.RunFor(10 * time.Second); successCount == 0 {
		t.Error("no script succeeded")
	}
}

func TestSmallScriptsOfOneShardShareTheirReservation(t *testing.T) {
	const scriptCount = 200
	options := longLinks
	options.Regions = []string{"tokyo", "singapore", "mumbai"}
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			return diskspace.Usage{AvailableBytes: 1 << 30, SizeBytes: 1 << 30}, nil
		}
	}
	c := virtualcluster.Start(t, options)
	c.CreateShard(c.Nodes[0], "s")
	c.RunFor(2 * time.Second)
	for range scriptCount {
		c.Nodes[0].Executor.Submit(c.NewRequest(c.Nodes[0], "EVAL", "return redis.call('INCR', KEYS[1])", "1", "{s}count"), func(kv.Response) {})
	}
	c.RunFor(time.Second)
	if reply, expected := c.MustRun(c.Nodes[0], "INCRBY", "{s}count", "0"), fmt.Sprintf(":%d\r\n", scriptCount); reply != expected {
		t.Errorf("the count of scripts is %q, expected %q", reply, expected)
	}
}

func TestReturningFollowerLogsOnlyWhatFits(t *testing.T) {
	for name, words := range map[string][]string{
		"amplified": {"SETRANGE", "{s0}key", "1000000", "x"}, "plain": {"SET", "{s0}key", strings.Repeat("x", 128<<10)},
	} {
		t.Run(name, func(t *testing.T) {
			f, setAvailableBytes := startDiskFixture(t)
			f.Kill(f.c)
			setAvailableBytes(f.c, 64<<10)
			f.MustRun(f.a, words...)
			f.restartAndJoin(f.c)
			f.RunFor(recoveryTimeout)
			f.require(f.readStatus(f.c).UserBytes < 64<<10, "the follower has stored %d bytes, more than its disk has free space for", f.readStatus(f.c).UserBytes)
			setAvailableBytes(f.c, diskBytes)
		})
	}
}

func TestAmplifiedWritesWaitForASlowFollowerWithLittleSpace(t *testing.T) {
	c := startSmallDisks(t)
	id := c.CreateShard(c.Nodes[0], "s")
	c.MustRun(c.Nodes[0], "SET", "{s}key", "value")
	c.RunFor(time.Second)
	c.Nodes[2].StallQueue(eventloop.QueueApply, 10*time.Second)
	storedKeys := submitPadding(c, c.Nodes[0], "s", 30)
	c.RunFor(3 * time.Second)
	if status, _ := c.Nodes[0].Host.Status(id); len(*storedKeys) == 0 || len(*storedKeys) == 30 {
		t.Errorf("%d writes stored %d bytes ahead of the follower, expected some to be refused", len(*storedKeys), status.UserBytes)
	}
}

// limitWork lets a few blocks reach the work window.
func limitWork(options virtualcluster.Options) virtualcluster.Options {
	configure := options.Configure
	options.Configure = func(config *services.Config) {
		if config.MaxWorkWindowBytes = 128 << 20; configure != nil {
			configure(config)
		}
	}
	return options
}

func TestShardCommitsBoundedWork(t *testing.T) {
	const writeCount = 200
	c := virtualcluster.Start(t, limitWork(longLinks))
	leader := c.Nodes[0]
	c.CreateShard(leader, "s")
	c.MustRun(leader, "SET", "{s}large", strings.Repeat("x", 1<<20))
	// Each block reads 32 MiB, and counts its own execution.
	texts := append(slices.Repeat([]string{"STRLEN {s}large"}, 32), "INCR {s}count")
	successCount := 0
	for index := range writeCount {
		leader.Executor.Submit(encodeBlock(t, leader, texts...), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			} else if !errors.Is(response.Err, kv.ErrUnavailable) {
				t.Errorf("write %d returned %v, expected a result or a refusal", index, response.Err)
			}
		})
	}
	c.RunFor(3 * time.Second)
	if successCount < 4 || successCount > 32 {
		t.Errorf("%d writes succeeded, expected about 4 per round trip", successCount)
	}
	if reply, expected := c.MustRun(leader, "INCRBY", "{s}count", "0"), fmt.Sprintf(":%d\r\n", successCount); reply != expected {
		t.Errorf("the count of executions is %q, expected %q", reply, expected)
	}
}

func TestNearlyFullDiskRefusesStoredReplies(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	f.MustRun(f.a, "SET", "{s0}key", "value")
	setAvailableBytes(f.c, lowDiskBytes)
	growth := command.Machine{}.EstimateGrowth(encodeBlock(t, f.a, "ONCE {s0}key token", "SET {s0}key default NX GET").Payload)
	f.require(growth.AmplifiedBytes == spec.MaxValueBytes, "the stored reply of SET with GET counts as %d bytes", growth.AmplifiedBytes)
	response := runBlock(t, f.Cluster, f.a, "ONCE {s0}key first", "GETEX {s0}key EX 60")
	f.require(errors.Is(response.Err, kv.ErrUnavailable), "a block that stores a copy returned %q and %v, expected a refusal", response.Result, response.Err)
	response = runBlock(t, f.Cluster, f.a, "ONCE {s0}key second", "GETDEL {s0}key")
	f.require(strings.Contains(string(response.Result), "value"), "a deletion with a token returned %q and %v", response.Result, response.Err)
}

func TestMetadataCannotExhaustTheReserve(t *testing.T) {
	const writeCount = 8
	names := slices.Repeat([]string{"{s0}" + strings.Repeat("x", 1000)}, 500)
	for _, prefix := range [][]string{{"WATCH"}, {"HEXPIRE", "{s0}hash", "60", "FIELDS", "500"}} {
		t.Run(prefix[0], func(t *testing.T) {
			f, setAvailableBytes := startDiskFixture(t)
			for _, availableBytes := range []int64{lowDiskBytes, lowDiskBytes / 2} {
				setAvailableBytes(f.c, availableBytes)
				refusedCount := 0
				for index := range writeCount {
					names := append([]string{fmt.Sprint("{s0}", availableBytes, index)}, names[1:]...)
					if _, err := f.Run(f.a, slices.Concat(prefix, names)...); err != nil {
						refusedCount++
					}
				}
				f.require((refusedCount == 0) == (availableBytes == lowDiskBytes), "with %d bytes available, %d writes were refused", availableBytes, refusedCount)
				response := runBlock(t, f.Cluster, f.a, fmt.Sprint("ONCE {s0}key ", availableBytes), "DEL {s0}key")
				f.require(response.Err == nil, "a deletion with a token failed: %v", response.Err)
			}
		})
	}
}

// The voter c gets the count of work with a copied state. The fixture compares the replicas' records.
func TestReplicasSkipTheSameEntries(t *testing.T) {
	f := startFixture(t, limitWork(limitLog(longLinks)))
	f.MustRun(f.a, "SET", "{s0}large", strings.Repeat("x", 1<<20))
	texts, refusedCount := append(slices.Repeat([]string{"STRLEN {s0}large"}, 32), "INCR {s0}count"), 0
	for _, changeCluster := range []func(){func() { f.Kill(f.c) }, func() { f.Restart(f.c) }, func() { f.TransferLeader(f.id, f.c) }} {
		changeCluster()
		f.RunFor(2 * recoveryTimeout)
		for range 20 {
			f.b.Executor.Submit(encodeBlock(t, f.b, texts...), func(response kv.Response) {
				if errors.Is(response.Err, kv.ErrUnavailable) {
					refusedCount++
				}
			})
		}
		f.RunFor(recoveryTimeout)
	}
	reply := f.MustRun(f.b, "INCRBY", "{s0}count", fmt.Sprint(refusedCount))
	f.require(refusedCount > 0 && reply == ":60\r\n", "%d refusals and the executions add up to %q, expected 60", refusedCount, reply)
}

func TestFullFollowerReachesDeletions(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	f.Kill(f.c)
	setAvailableBytes(f.c, 100<<20)
	f.MustRun(f.a, "SETRANGE", "{s0}text", "1", "x")
	f.MustRun(f.a, "SUNIONSTORE", "{s0}copy", "{s0}set")
	f.MustRun(f.a, "SET", "{s0}text", strings.Repeat("x", 128<<10))
	f.restartAndJoin(f.c)
	f.MustRun(f.a, "DEL", "{s0}text")
	f.WaitUntil("the follower has applied the deletion", recoveryTimeout, func() bool { return f.readStatus(f.c).AppliedIndex == f.readStatus(f.a).AppliedIndex })
}

func TestAmplifiedWritesDoNotWaitForACatchUp(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	f.MustRun(f.a, "SET", "{s0}large", strings.Repeat("x", 1<<20))
	setAvailableBytes(f.c, 2<<30+100<<20)
	f.Kill(f.c)
	for range 4 * shortLogEntryCount {
		runBlock(t, f.Cluster, f.a, append(slices.Repeat([]string{"STRLEN {s0}large"}, 4), "INCR {s0}count")...)
	}
	f.dropCopies(f.c)
	f.restartAndJoin(f.c)
	f.RunFor(recoveryTimeout)
	f.MustRun(f.a, "SETRANGE", "{s0}text", "1", "x")
}

func TestRewritesCannotExhaustTheReserve(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	for _, limit := range []struct{ availableBytes, maxSuccessCount int64 }{{lowDiskBytes, 64}, {lowDiskBytes / 2, 4}} {
		setAvailableBytes(f.c, limit.availableBytes)
		var successCount int64
		for index := range 200 {
			words := [][]string{{"EXPIRE", "{s0}key", "60"}, {"PERSIST", "{s0}key"}, {"GETEX", "{s0}key", "EX", "60"}}[index%3]
			f.a.Executor.Submit(f.NewRequest(f.a, words...), func(response kv.Response) {
				if response.Err == nil {
					successCount++
				}
			})
		}
		f.RunFor(3 * time.Second)
		f.require(successCount > 0 && successCount <= limit.maxSuccessCount, "%d writes that may rewrite 1 MiB succeeded, expected 1 to %d", successCount, limit.maxSuccessCount)
	}
}

func TestFullFollowerSkipsDeletedBacklog(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	defer setAvailableBytes(f.c, diskBytes)
	f.Kill(f.c)
	setAvailableBytes(f.c, 64<<10)
	f.MustRun(f.a, "SETRANGE", "{s0}key", "1000000", "x")
	f.MustRun(f.a, "DEL", "{s0}key")
	f.restartAndJoin(f.c)
	f.WaitUntil("the follower has caught up", 4*recoveryTimeout, func() bool { return f.readStatus(f.c).AppliedIndex == f.readStatus(f.a).AppliedIndex })
}

func TestFullFollowerCopiesTheStateOnlyOnceItHasShrunk(t *testing.T) {
	f, setAvailableBytes := startDiskFixture(t)
	defer setAvailableBytes(f.c, diskBytes)
	f.MustRun(f.a, "SETRANGE", "{s0}old", "1000", "x")
	f.RunFor(2 * recoveryTimeout)
	f.Kill(f.c)
	setAvailableBytes(f.c, 512<<10)
	f.MustRun(f.a, "SETRANGE", "{s0}key", "1000000", "x")
	f.restartAndJoin(f.c)
	f.RunFor(6 * recoveryTimeout)
	f.require(f.readStatus(f.c).UserBytes < 512<<10, "the follower stores %d bytes, which exceeds its free space", f.readStatus(f.c).UserBytes)
	f.MustRun(f.a, "DEL", "{s0}key", "{s0}old")
	f.WaitUntil("the follower has caught up", 4*recoveryTimeout, func() bool { return f.readStatus(f.c).AppliedIndex == f.readStatus(f.a).AppliedIndex })
	f.Kill(f.b)
	f.RunFor(recoveryTimeout)
	f.MustRun(f.a, "DEL", "{s0}seed")
	f.require(!f.c.Staging.IsInstalling(f.id), "the follower has not merged its spool")
}

func TestShardsShareTheSpaceForRewrites(t *testing.T) {
	const shardCount, writeCount = 6, 40
	c, successCount := startSmallDisks(t), 0
	client := c.Nodes[0]
	for index := range shardCount {
		c.CreateShard(client, formatShardName(index))
		c.MustRun(client, "SET", formatStreamKey(index), strings.Repeat("x", 1<<20))
	}
	c.RunFor(time.Second)
	for index := range shardCount * writeCount {
		client.Executor.Submit(c.NewRequest(client, "EXPIRE", formatStreamKey(index%shardCount), "60"), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(longLinks.RoundTrip * 3 / 2)
	if successCount < shardCount || successCount<<20 > smallDiskBytes/2 {
		t.Errorf("one round trip has rewritten %d MiB, expected some of each shard and at most half of the disk", successCount)
	}
}

func TestPipelineOfSeveralWorkWindowsSucceeds(t *testing.T) {
	f := startFixture(t, limitWork(longLinks))
	f.MustRun(f.a, "SET", "{s0}large", strings.Repeat("x", 1<<20))
	texts := append(slices.Repeat([]string{"STRLEN {s0}large"}, 32), "INCR {s0}count")
	for range 28 {
		f.a.Executor.Submit(encodeBlock(t, f.a, texts...), func(kv.Response) {})
	}
	f.RunFor(recoveryTimeout)
	reply := f.MustRun(f.a, "INCRBY", "{s0}count", "0")
	f.require(reply == ":28\r\n", "the count of executions is %q, expected 28", reply)
}

func TestShardsTakeTurnsAtTheDiskBudget(t *testing.T) {
	c := startSmallDisks(t)
	client := c.Nodes[0]
	c.CreateShard(client, "busy")
	c.CreateShard(client, "quiet")
	var repeatWrite func(kv.Response)
	repeatWrite = func(kv.Response) {
		client.Executor.Submit(c.NewRequest(client, "SETRANGE", "{busy}key", "300000", ""), repeatWrite)
	}
	for range 20 {
		repeatWrite(kv.Response{})
		c.RunFor(13 * time.Millisecond)
	}
	for range 10 {
		c.MustRun(client, "SETRANGE", "{quiet}key", "1000000", "")
	}
}

func TestStoresOfASmallShardReserveLittleSpace(t *testing.T) {
	c, successCount := startSmallDisks(t), 0
	client := c.Nodes[0]
	c.CreateShard(client, "s")
	c.MustRun(client, "SADD", "{s}set", "member")
	for range 20 {
		client.Executor.Submit(c.NewRequest(client, "SUNIONSTORE", "{s}copy", "{s}set"), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(time.Second)
	if successCount != 20 {
		t.Errorf("%d writes succeeded within 1s, expected 20", successCount)
	}
}

// prefetchCounter counts the entries that are read ahead.
type prefetchCounter struct {
	command.Machine
	callCount int
}

func (m *prefetchCounter) Prefetch(txn kv.Txn, payload []byte) {
	m.callCount++
	m.Machine.Prefetch(txn, payload)
}

func TestReadAheadOmitsSkippedEntries(t *testing.T) {
	machine, options := &prefetchCounter{}, longLinks
	options.Configure = func(config *services.Config) { config.Machine = machine }
	c := virtualcluster.Start(t, limitWork(options))
	leader := c.Nodes[0]
	status, _ := leader.Host.Status(c.CreateShard(leader, "s"))
	c.MustRun(leader, "SET", "{s}large", strings.Repeat("x", 1<<20))
	follower := c.Node(status.Config.Members[1].Region)
	c.RunFor(2 * time.Second)
	c.Kill(follower) // After its restart, it reads its first task ahead.
	for range 200 {
		leader.Executor.Submit(encodeBlock(t, leader, append(slices.Repeat([]string{"STRLEN {s}large"}, 32), "INCR {s}count")...), func(kv.Response) {})
	}
	c.RunFor(3 * time.Second)
	c.Restart(follower)
	c.RunFor(recoveryTimeout)
	if machine.callCount == 0 || machine.callCount > 20 {
		t.Errorf("%d entries were read ahead, expected 1 to 20", machine.callCount)
	}
}
