package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestWritesBypassAQueueThatHeartbeatsMiss(t *testing.T) {
	const queueDelay = 4 * time.Second
	for _, hasReplica := range []bool{false, true} {
		t.Run(map[bool]string{false: "without a replica", true: "at a voter"}[hasReplica], func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			client := f.d
			if hasReplica {
				client = f.c
			}
			f.runWriter(client, time.Second, recoveryTimeout)
			queue := f.addFilter(&filter{from: f.a, to: client, isDropping: true, matchesPacket: func(packet *virtualtime.Packet) bool {
				if packet.Class == peer.ClassReplication {
					f.After(queueDelay, func() { f.Deliver(packet) })
				}
				return packet.Class == peer.ClassReplication
			}})
			f.runWriter(client, 2*recoveryTimeout, recoveryTimeout)
			f.runWriter(client, 2*recoveryTimeout, time.Second)

			f.removeFilters(queue)
			f.runWriter(client, 3*recoveryTimeout, time.Second)
			relayCount := client.Router.Stats().RelayCount
			f.runWriter(client, time.Second, time.Second)
			f.require(client.Router.Stats().RelayCount == relayCount, "needless work: writes are relayed after the queue has ended")
		})
	}
}
