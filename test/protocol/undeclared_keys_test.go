package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/redis/command"
	"sunkv/internal/testing/virtualcluster"
)

// commandReadCounter is a readCounter that keeps the optional interfaces of command.Machine.
type commandReadCounter struct {
	command.Machine
	readCount int
}

func (m *commandReadCounter) Read(reader kv.Reader, timestampMs int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	m.readCount++
	return m.Machine.Read(reader, timestampMs, payload, buffer)
}

func TestScriptRepeatsOnlyTheBlockedReadsOfTheKeysThatItWrites(t *testing.T) {
	t.Parallel()
	machine := new(commandReadCounter)
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.Machine = machine }})
	home := c.Node("tokyo")
	c.CreateShard(home, "s")
	results := make([]string, 100)
	for index := range results {
		read := c.NewRequest(home, "XREAD", "BLOCK", "0", "STREAMS", fmt.Sprint("{s}", index), "0")
		read.BlockFor, read.Deadline = 20*time.Second, home.Now().Add(30*time.Second)
		home.Executor.Submit(read, func(response kv.Response) { results[index] = string(response.Result) })
	}
	c.RunFor(time.Second)
	runScript := func(source string, expectedReadCount int) {
		machine.readCount = 0
		c.MustRun(home, "EVAL", source, "1", "{s}")
		if c.RunFor(time.Second); machine.readCount != expectedReadCount {
			t.Errorf("%s caused %d reads, expected %d", source, machine.readCount, expectedReadCount)
		}
	}
	runScript("redis.call('set', KEYS[1] .. 'other', 1)", 0)
	runScript("redis.call('del', KEYS[1] .. 7)", 1)
	runScript("redis.call('xadd', KEYS[1] .. 7, '1-1', 'field', 'value')", 1)

	add := c.NewRequest(home, "EVAL", "redis.call('xadd', KEYS[1] .. 8, '1-1', 'field', 'value')", "1", "{s}")
	home.Executor.Submit(add, func(kv.Response) {})
	c.MustRun(home, "EVAL", "redis.call('del', KEYS[1] .. 8)", "1", "{s}")
	c.RunFor(time.Second)
	for index, result := range results {
		if hasEntry := strings.Contains(result, "value"); hasEntry != (index == 7 || index == 8) {
			t.Errorf("read %d has the result %q", index, result)
		}
	}
}
