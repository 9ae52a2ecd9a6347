package services_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const storeDirectory = "data"

// logDamageCluster runs one voter, the faulty node, on the production engine.
type logDamageCluster struct {
	rollbackCluster
	faultyNode *virtualcluster.Node
	fileSystem *vfs.MemFS
	engine     storage.Engine
}

func startLogDamageCluster(t *testing.T, faultyIndex int) *logDamageCluster {
	c := &logDamageCluster{fileSystem: vfs.NewCrashableMem()}
	c.testCluster = &testCluster{t: t, Cluster: virtualcluster.New(t, virtualtime.Config{Seed: 1, RoundTrip: computeRoundTrip}, virtualcluster.Options{
		ExpectedFailure: services.ErrRestart, Configure: func(config *services.Config) { config.Machine = registerMachine{} },
	})}
	t.Cleanup(func() { c.requireSuccess(c.engine.Close()) })
	for index, region := range regionNames[:4] {
		if node := c.AddNode(region+"0", region, "a0", "b0", "c0"); index == faultyIndex {
			c.faultyNode = node
			c.openEngine()
			c.BootOn(node, c.engine)
		} else {
			c.Boot(node)
		}
	}
	c.leader, c.follower, c.third = c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.initialize(0, 0)
	c.executeWithin(virtualcluster.RequestTimeout, c.leader, testShard, "old")
	c.RunFor(time.Second)
	return c
}

func (c *logDamageCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *logDamageCluster) openEngine() {
	engine, err := pebblestore.Open(storeDirectory, pebblestore.Options{
		FileSystem: c.fileSystem, CacheBytes: 8 << 20, LogSegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { panic(err) },
	})
	c.requireSuccess(err)
	c.engine = engine
}

// damageLastWrite drops the stopped faulty node's unsynced writes, inverts the last byte of its log, and opens its engine again.
func (c *logDamageCluster) damageLastWrite() {
	c.fileSystem = c.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	c.requireSuccess(c.engine.Close())
	names, err := c.fileSystem.List(storeDirectory)
	c.requireSuccess(err)
	newest := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") }))
	file, err := c.fileSystem.OpenReadWrite(c.fileSystem.PathJoin(storeDirectory, newest), vfs.WriteCategoryUnspecified)
	c.requireSuccess(err)
	contents, err := io.ReadAll(file)
	c.requireSuccess(err)
	offset := len(bytes.TrimRight(contents, "\x00")) - 1
	_, err = file.WriteAt([]byte{^contents[offset]}, int64(offset))
	c.requireSuccess(errors.Join(err, file.Sync(), file.Close()))
	c.openEngine()
}

func (c *logDamageCluster) hasLogged(value string) (isLogged bool) {
	id, _ := c.faultyNode.Host.FindShard(testShard)
	c.requireSuccess(c.engine.ScanEntries(uint64(id), 0, math.MaxUint64, func(_ uint64, entry []byte) bool {
		isLogged = bytes.Contains(entry, []byte(value))
		return !isLogged
	}))
	return isLogged
}

// The faulty node stops at different times after its sync of an entry, so that the damaged write is that one or a later one.
func TestDamageToLastSyncedWriteLosesNothing(t *testing.T) {
	for faultyIndex, role := range []string{"leader", "follower"} {
		for _, outage := range []string{"crash", "power loss", "power loss of all nodes"} {
			for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond} {
				t.Run(fmt.Sprint(role, ", ", outage, ", ", delay), func(t *testing.T) {
					t.Parallel()
					startLogDamageCluster(t, faultyIndex).runLogDamage(outage, delay)
				})
			}
		}
	}
}

func (c *logDamageCluster) runLogDamage(outage string, delay time.Duration) {
	const value = "acknowledged value"
	oldID, intact := c.faultyNode.ID(), c.leader
	c.partition(c.leader, c.follower)
	if c.faultyNode == c.leader {
		intact = c.follower
		c.executeWithin(time.Second, c.leader, testShard, value)
		c.RunFor(delay)
	} else {
		c.expectSuccess(func(done func(error)) {
			submitRequest(c.leader, testShard, value, func(response kv.Response) { done(response.Err) })
			c.WaitUntil("the follower has logged the value", time.Second, func() bool { return c.hasLogged(value) })
			c.RunFor(time.Millisecond + delay)
			c.faultyNode.Crash()
		})
	}
	stopped := []*virtualcluster.Node{c.leader, c.follower}
	if outage == "power loss of all nodes" {
		stopped = c.Nodes
	}
	c.Kill(stopped...)
	if outage != "crash" {
		c.CutPower(stopped...)
	}
	c.damageLastWrite()
	isErased := !c.hasLogged(value)
	if !isErased && c.faultyNode == c.follower && delay == 0 {
		c.t.Fatal("the damage has not erased the acknowledged entry")
	}
	c.RunFor(time.Second)
	c.UnblockAll()
	c.BootOn(c.faultyNode, c.engine)
	c.bootNodes(stopped[2:]...)
	for range 4 {
		if result, err := c.execute(c.third, testShard, ""); err == nil && result != value {
			c.t.Fatalf("read %q while the intact voter is down, expected %q or an error", result, value)
		}
	}
	c.Boot(intact)
	c.expectValue(recoveryTimeout, c.third, testShard, value)
	if isErased && !errors.Is(c.faultyNode.Failure, services.ErrRestart) {
		c.t.Fatalf("node %x lacks an entry that it has acknowledged, and keeps its id", oldID)
	}
}
