package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/redis/command"
	"sunkv/internal/testing/virtualcluster"
)

// readCounter counts the calls of Read.
type readCounter struct {
	kv.StateMachine
	readCount int
}

func (m *readCounter) Read(reader kv.Reader, timestampMs int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	m.readCount++
	return m.StateMachine.Read(reader, timestampMs, payload, buffer)
}

func TestWriteOfManyKeysRepeatsNoUnrelatedBlockedRead(t *testing.T) {
	machine := &readCounter{StateMachine: command.Machine{}}
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.Machine = machine }})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "acme")
	startLongBlock(c, leader, func() {})
	c.RunFor(time.Second)
	words := []string{"DEL"}
	for index := range 1000 {
		words = append(words, fmt.Sprint("{acme}", index))
	}
	for expectedCount, lastKey := range []string{"{acme}other", "{acme}events"} {
		machine.readCount = 0
		c.MustRun(leader, append(words, lastKey)...)
		c.RunFor(time.Second)
		if machine.readCount != expectedCount {
			t.Errorf("a write that ends with %s caused %d reads, expected %d", lastKey, machine.readCount, expectedCount)
		}
	}
}
