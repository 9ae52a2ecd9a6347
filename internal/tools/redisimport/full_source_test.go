package redisimport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"sunkv/internal/testing/testwait"
)

// redis70Connection reports the version of Redis 7.0 in place of Valkey's.
type redis70Connection struct{ observedConnection }

func (c redis70Connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	copy(buffer, bytes.Replace(buffer[:byteCount], []byte("redis_version:7.2."), []byte("redis_version:7.0."), 1))
	return byteCount, err
}

// blockCommandPattern matches MULTI before a command with arguments.
var blockCommandPattern = regexp.MustCompile(`\r\nmulti\r\n\*([2-9]|\d\d)`)

func refuseBlock(request []byte) error {
	if blockCommandPattern.Match(request) {
		return errors.New("a full Redis 7.0 refuses the commands of a block")
	}
	return nil
}

func TestFullRedis70IsImported(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runLua(`call('set', 'string', '\0\255', 'pxat', 4102444800123) call('rpush', 'list', 'a', '') call('sadd', 'set', 1, 'b')
	call('zadd', 'zset', 0.1, 'a', 'inf', 'b') for index = 1, 30 do call('hset', 'hash', index, string.rep('d', 100000)) end
	for id = 1, 9 do call('xadd', 'stream', id .. '-1', 'f', id) end call('xgroup', 'create', 'stream', 'workers', 0)
	call('xreadgroup', 'group', 'workers', 'first', 'count', 3, 'streams', 'stream', '>') call('xgroup', 'create', 'empty', 'workers', '$', 'mkstream')`)
	f.call(f.source, "config", "set", "maxmemory", f.readSourceCounter("Memory", "used_memory")/2, "maxmemory-policy", "noeviction")
	f.config.Source.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return redis70Connection{observedConnection{connection, refuseBlock}}, err
	}
	f.expectImport()
	f.expectEqualData()
}

// splittingConnection calls change between the reads of a key's expiry and of its string.
type splittingConnection struct {
	net.Conn
	change func()
}

func (c splittingConnection) Write(request []byte) (int, error) {
	index := bytes.Index(request, []byte("*2\r\n$3\r\nget\r\n"))
	if index < 0 {
		return c.Conn.Write(request)
	}
	if _, err := c.Conn.Write(request[:index]); err != nil {
		return 0, err
	}
	c.change()
	byteCount, err := c.Conn.Write(request[index:])
	return index + byteCount, err
}

func TestKeyThatChangesBetweenTheReadsOfRedis70KeepsItsOwnExpiry(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.call(f.source, "set", "key", "first", "pxat", 4102444800000)
	f.call(f.source, "config", "set", "maxmemory", 1<<30, "maxmemory-policy", "noeviction")
	const changeCount = 3
	var readCount atomic.Int64
	change := func() {
		if number := readCount.Add(1); number <= changeCount {
			testwait.Until(t, "the source has read the expiry", func() bool {
				return strings.Contains(f.source.Info(t.Context(), "commandstats").Val(), fmt.Sprintf("cmdstat_pexpiretime:calls=%d,", number))
			})
			f.call(f.source, "set", "key", number, "pxat", 4102444800000+number)
		}
	}
	f.config.Source.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return redis70Connection{observedConnection{splittingConnection{connection, change}, refuseBlock}}, err
	}
	f.expectImport()
	if value := f.call(f.target, "get", "key"); value != fmt.Sprint(changeCount) {
		t.Errorf("the value is %v, expected %d", value, changeCount)
	}
	f.expectEqualData()
}
