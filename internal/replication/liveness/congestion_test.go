package liveness

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

func TestUnwatchedPeerIsDroppedOnACongestedLink(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 3 * time.Second} {
		p := startPair(1, 60*time.Millisecond, false)
		p.world.SetExtraDelay(func(_, _ topology.NodeID) time.Duration { return p.world.RandomDuration(delay) })
		p.monitors[0].Unwatch(2)
		p.world.RunFor(10 * time.Second)
		p.monitors[1].Unwatch(1)
		p.world.RunFor(2*unwatchedLifetime + 10*time.Second)
		if peerCount := p.monitors[0].PeerCount() + p.monitors[1].PeerCount(); peerCount > 0 {
			t.Errorf("with a delay of up to %v, the nodes have %d peers, expected 0", delay, peerCount)
		}
	}
}

func TestListPacerBoundsChangesAndRepeatsUnchangedList(t *testing.T) {
	const listBytes, duration = 400, time.Minute
	for _, isChanged := range []bool{false, true} {
		var pacer ListPacer
		sentBytes, expectedBytes := 0, int(duration/listByteInterval)/2
		if isChanged {
			expectedBytes = int(duration/listByteInterval) + listBurstBytes
		}
		for now := mono.Time(0); now < mono.Time(duration); now = now.Add(HeartbeatInterval) {
			if pacer.IsDue(now, isChanged) {
				pacer.RecordSend(now, listBytes)
				sentBytes += listBytes
			}
		}
		if sentBytes < expectedBytes-listBytes || sentBytes > expectedBytes+listBytes {
			t.Errorf("with isChanged=%t, %d bytes were sent, expected about %d", isChanged, sentBytes, expectedBytes)
		}
	}
}
