package redisimport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/testwait"
	"sunkv/internal/testing/valkeytest"
)

// observedConnection calls beforeWrite with each request. An error of that ends the connection.
type observedConnection struct {
	net.Conn
	beforeWrite func(request []byte) error
}

func (c observedConnection) Write(request []byte) (int, error) {
	if err := c.beforeWrite(request); err != nil {
		return 0, errors.Join(err, c.Close())
	}
	return c.Conn.Write(request)
}

// observeRequests makes the import connect to the address that findAddress returns.
func (f *fixture) observeRequests(findAddress func() string, beforeWrite func(request []byte) error) {
	f.config.Source.Dialer = func(ctx context.Context, network, _ string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, findAddress())
		return observedConnection{connection, beforeWrite}, err
	}
}

// runBeforeCommand runs action once, before the import first sends the named command.
func (f *fixture) runBeforeCommand(name string, action func()) {
	runOnce := sync.OnceFunc(action)
	f.observeRequests(func() string { return f.config.Source.Addr }, func(request []byte) error {
		if bytes.Contains(request, []byte("\r\n"+name+"\r\n")) {
			runOnce()
		}
		return nil
	})
}

func (f *fixture) readSourceCounter(section, name string) int64 {
	counter, err := strconv.ParseInt(f.source.InfoMap(f.t.Context(), section).Item(section, name), 10, 64)
	if err != nil {
		f.t.Fatal(err)
	}
	return counter
}

const (
	volatileKeys = `for index = 1, 5000 do call('set', 'session' .. index, string.rep('s', 900), 'ex', 86400) end `
	largeHash    = `for index = 1, 200 do call('hset', 'documents', index, string.rep('d', 100000)) end `
)

func TestSourceEvictsNoKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(volatileKeys + `for index = 1, 30000 do call('rpush', 'list', index) end for index = 1, 200 do call('rpush', 'list', string.rep('d', 100000)) end`)
	usedBytes := f.readSourceCounter("Memory", "used_memory")
	for _, freeBytes := range []int64{1 << 20, 18 << 20, 1 << 30} {
		f.call(f.source, "config", "set", "maxmemory", usedBytes+freeBytes, "maxmemory-policy", "volatile-lru")
		f.expectRefusal("would evict keys")
	}
	f.call(f.source, "config", "set", "maxmemory", usedBytes+1<<20, "maxmemory-policy", "noeviction")
	f.expectImport()
	if count := f.readSourceCounter("Stats", "evicted_keys"); count != 0 {
		t.Errorf("the source has evicted %d keys", count)
	}
	f.expectKeyCount("default", 5001)
}

func TestCheckLeavesMemoryForTheWritersOfItsSource(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// MEMORY USAGE samples only the first elements of the list.
	f.runLua(`for index = 1, 30000 do call('rpush', 'list', index) end for index = 1, 200 do call('rpush', 'list', string.rep('d', 100000)) end`)
	usedBytes := f.readSourceCounter("Memory", "used_memory")
	f.config.IsCheckOnly = true
	f.call(f.source, "config", "set", "maxmemory", usedBytes+18<<20)
	f.expectRefusal("would refuse writes")
	f.call(f.source, "config", "set", "maxmemory", usedBytes+100<<20)
	f.expectImport()
	f.runBeforeCommand("lrange", func() {
		f.source.Do(t.Context(), "config", "set", "maxmemory", 1)
		f.source.Set(t.Context(), "refused", 1, 0)
		f.source.Do(t.Context(), "config", "set", "maxmemory", usedBytes+100<<20)
	})
	f.expectRefusal("it has refused writes")
}

func TestEvictionFailsTheImport(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(volatileKeys)
	f.runBeforeCommand("get", func() {
		f.source.Do(t.Context(), "config", "set", "maxmemory", 3<<20, "maxmemory-policy", "volatile-lru")
		f.source.Do(t.Context(), "config", "set", "maxmemory", 0)
	})
	f.expectRefusal("it has evicted")
}

// countingConnection notes the most bytes that it has read between two requests.
type countingConnection struct {
	net.Conn
	replyBytes    int64
	maxReplyBytes *atomic.Int64
}

func (c *countingConnection) Write(request []byte) (int, error) {
	c.replyBytes = 0
	return c.Conn.Write(request)
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.replyBytes += int64(count); c.replyBytes > c.maxReplyBytes.Load() {
		c.maxReplyBytes.Store(c.replyBytes)
	}
	return count, err
}

func TestPagesOfLargeElementsAreSmall(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(largeHash + `for index = 1, 200 do call('xadd', 'log', index, 'f', string.rep('e', 100000)) end`)
	var maxReplyBytes atomic.Int64
	f.config.Source.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return &countingConnection{Conn: connection, maxReplyBytes: &maxReplyBytes}, err
	}
	f.expectImport()
	if fieldCount, entryCount := f.call(f.target, "hlen", "documents"), f.call(f.target, "xlen", "log"); fieldCount != int64(200) || entryCount != int64(200) {
		t.Errorf("the copy has %d fields and %d entries, expected 200 of each", fieldCount, entryCount)
	}
	if maxReplyBytes.Load() > 8<<20 {
		t.Errorf("a reply had %d bytes, expected pages of about 1 MiB", maxReplyBytes.Load())
	}
}

func TestOtherServerAtTheAddressFailsTheScan(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"scan", "hscan"} {
		f, successor := startFixture(t), valkeytest.StartServer(t)
		for _, server := range []*redis.Client{f.source, successor} {
			f.call(server, "eval", `for index = 1, 12000 do redis.call('set', index, 1) redis.call('hset', 'hash', index, string.rep('v', 100)) end`, 0)
		}
		var pageCount atomic.Int64
		f.observeRequests(func() string {
			if pageCount.Load() >= 2 {
				return successor.Options().Addr
			}
			return f.source.Options().Addr
		}, func(request []byte) error {
			if bytes.Contains(request, []byte("\r\n"+command+"\r\n")) && pageCount.Add(1) >= 2 && f.source.ClientKillByFilter(t.Context(), "type", "normal").Val() > 1 {
				return io.EOF
			}
			return nil
		})
		f.expectRefusal("it has restarted")
		f.config.Source.Dialer = nil
		f.expectImport()
		f.expectKeyCount("default", 12001)
	}
}

// startReplica makes the source a replica of the returned server.
func (f *fixture) startReplica() (primary *redis.Client) {
	primary = valkeytest.StartServer(f.t, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1")
	f.call(primary, "set", "key", "value")
	host, port, _ := net.SplitHostPort(primary.Options().Addr)
	f.call(f.source, "replicaof", host, port)
	f.waitForLink("up")
	return primary
}

func (f *fixture) waitForLink(status string) {
	testwait.Until(f.t, "the replica's link is "+status, func() bool {
		return strings.Contains(f.source.Info(f.t.Context(), "replication").Val(), "master_link_status:"+status)
	})
}

func (f *fixture) disconnectReplica(primary *redis.Client) {
	primary.Do(f.t.Context(), "acl", "setuser", "default", "-psync", "-sync")
	primary.ClientKillByFilter(f.t.Context(), "type", "replica")
	f.waitForLink("down")
}

func TestReplicaNeedsItsLink(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	primary := f.startReplica()
	f.expectImport()
	f.expectEqualData()
	f.config.ReplacesKeys = true
	f.runBeforeCommand("get", func() { f.disconnectReplica(primary) })
	f.expectRefusal("it is a replica")
	f.expectRefusal("it is a replica")
}

func TestReplicaWithSilentLinkIsNotRead(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	primary := f.startReplica()
	f.call(primary, "config", "set", "repl-ping-replica-period", 3600)
	f.call(primary, "set", "key", "last")
	f.call(primary, "wait", 1, 0)
	f.call(f.source, "config", "set", "repl-timeout", 2)
	f.call(primary, "acl", "setuser", "default", "-psync", "-sync")
	f.expectRefusal("it is a replica")
	f.expectKeyCount("default", 0)
}

func TestSmallHashThatLosesAFieldIsReadAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.call(f.source, "hset", "hash", "first", 1)
	var isCopying atomic.Bool
	f.config.Target.CreateShard = func(context.Context, string) error {
		isCopying.Store(true)
		return nil
	}
	f.observeRequests(func() string { return f.config.Source.Addr }, func(request []byte) error {
		if bytes.Contains(request, []byte("\r\nfields\r\n")) && isCopying.CompareAndSwap(true, false) {
			return errors.Join(f.source.HSet(t.Context(), "hash", "second", 2).Err(), f.source.HDel(t.Context(), "hash", "first").Err())
		}
		return nil
	})
	f.expectImport()
	f.expectEqualData()
}

func TestResumedImportFromAReplicaReportsAChange(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.startReplica()
	f.interruptImport(1)
	if result := f.expectImport(); !result.MayHaveChanged {
		t.Errorf("result %+v, expected a possible change, because a full synchronization leaves no trace", result)
	}
}

// startClusterNode returns a server in cluster mode, and the port of its bus.
func startClusterNode(t *testing.T) (node *redis.Client, busPort string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, busPort, _ = net.SplitHostPort(listener.Addr().String())
	listener.Close()
	return valkeytest.StartServer(t, "--cluster-enabled", "yes", "--cluster-port", busPort, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1"), busPort
}

func TestReplicaOfAClusterIsImported(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	primary, busPort := startClusterNode(t)
	f.source, _ = startClusterNode(t)
	f.config.Source.Addr = f.source.Options().Addr
	host, port, _ := net.SplitHostPort(primary.Options().Addr)
	f.call(primary, "cluster", "addslotsrange", 0, 16383)
	f.call(f.source, "cluster", "meet", host, port, busPort)
	testwait.Until(t, "the cluster has formed", func() bool {
		return primary.Set(t.Context(), "key", "value", 0).Err() == nil && strings.Contains(f.source.ClusterInfo(t.Context()).Val(), "cluster_state:ok")
	})
	f.call(f.source, "cluster", "replicate", f.call(primary, "cluster", "myid"))
	f.waitForLink("up")
	f.expectImport()
	if value := f.call(f.target, "get", "key"); value != "value" {
		t.Errorf("the copy has the value %q", value)
	}
}
