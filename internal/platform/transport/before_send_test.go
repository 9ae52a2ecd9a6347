package transport

import (
	"testing"

	"sunkv/internal/platform/peer"
)

func TestBeforeSendPrecedesQueueing(t *testing.T) {
	var sender, receiver *testNode
	for _, class := range []peer.Class{peer.ClassReplication, peer.ClassBulk} {
		var queuedBytes []int
		sender, receiver = startPair(t, Config{BeforeSend: func() { queuedBytes = append(queuedBytes, sender.QueuedBytes(receiver.self.ID, class)) }})
		sender.runOnLoop(func() { sender.Send(receiver.self.ID, class, testKind, []byte("payload")) })
		if len(queuedBytes) != 1 || queuedBytes[0] != 0 {
			t.Errorf("class %d: BeforeSend saw the queued byte counts %v, expected [0]", class, queuedBytes)
		}
	}
}
