package redisimport_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"

	"sunkv/internal/testing/knownbug"
)

// redis70Connection reports the version of Redis 7.0 in place of Valkey's.
type redis70Connection struct{ observedConnection }

func (c redis70Connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	copy(buffer, bytes.Replace(buffer[:byteCount], []byte("redis_version:7.2."), []byte("redis_version:7.0."), 1))
	return byteCount, err
}

func refuseBlock(request []byte) error {
	if bytes.Contains(request, []byte("\r\nmulti\r\n")) {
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
	knownbug.ExpectFailure(t, "journal/bugs/clients/import_fails_on_full_source.md", "refuses the commands of a block", func() error {
		_, err := f.runImport(t.Context())
		if err == nil {
			f.expectEqualData()
		}
		return err
	})
}
