package transport

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

func TestSecondProcessWithANodeIDIsRejectedWhileTheFirstSendsHeartbeats(t *testing.T) {
	original, observer := startPair(t, Config{})
	clone := startNode(t, original.self.ID, Config{BootID: 7})
	testwait.Until(t, "the clone is rejected", func() bool {
		original.runOnLoop(func() { original.Send(observer.self.ID, peer.ClassLiveness, testKind, nil) })
		testwait.Receive(t, observer.received)
		_, err := clone.discover(observer.self.PeerAddress)
		return errors.Is(err, errDuplicateNode)
	})
	original.stop()
	clone.runOnLoop(func() { clone.AddNode(observer.self) })
	if message := clone.sendUntilReceived(t, observer, "after the stop"); message.FromBoot != 7 {
		t.Errorf("received a message of boot %d, expected 7", message.FromBoot)
	}
}

func TestOnlyLastingRejectionsOfANodeWithoutHeartbeatsStopIt(t *testing.T) {
	for name, test := range map[string]struct {
		duration, gap           time.Duration
		hasHeartbeats, expected bool
	}{
		"clone":        {duration: time.Hour, gap: -time.Hour, expected: true},
		"original":     {duration: time.Hour, gap: -time.Hour, hasHeartbeats: true},
		"a new series": {duration: time.Hour, gap: time.Minute},
	} {
		boots := activeBoots{firstRejectionTime: time.Now().Add(-test.duration), lastRejectionTime: time.Now().Add(-test.gap)}
		if test.hasHeartbeats {
			boots.receivers = map[topology.NodeID]*receiver{1: {}}
		}
		if stops := boots.recordRejection(); stops != test.expected {
			t.Errorf("%s: recordRejection() = %v, expected %v", name, stops, test.expected)
		}
	}
}
