package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
)

func TestAcknowledgementPrecedesTheSmallestQueueLimit(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	for _, class := range []peer.Class{peer.ClassReplication, peer.ClassRead, peer.ClassPubSub} {
		r := &receiver{transport: New(Config{}), connection: local, dialer: hello{Class: class}, counters: &byteCounters{}, ackTimer: time.NewTimer(time.Hour)}
		r.recordReceived(16 << 10)
		if r.unackedBytes != 0 {
			t.Errorf("%d bytes of class %d are unacknowledged, expected 0", r.unackedBytes, class)
		}
	}
}
