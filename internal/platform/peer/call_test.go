package peer_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const testCallTimeout = time.Second

type callFixture struct {
	*virtualtime.World
	caller, server   *virtualtime.Node
	method           *peer.Method
	served, answered []string
}

func newCallFixture() *callFixture {
	f := &callFixture{World: virtualtime.NewWorld(virtualtime.Config{})}
	f.caller, f.server = f.StartNode(topology.Node{ID: 1, Region: "a"}), f.StartNode(topology.Node{ID: 2, Region: "b"})
	f.method = peer.NewMethod(f.caller, f.caller, 0, nil)
	peer.NewMethod(f.server, f.server, 0, func(request peer.Message, reply func([]byte)) {
		f.served = append(f.served, string(request.Payload))
		reply(request.Payload)
	})
	f.callAndRunFor("first", time.Second)
	return f
}

func (f *callFixture) callAndRunFor(request string, duration time.Duration) {
	f.method.Call(f.server.Self.ID, peer.ClassReplication, []byte(request), testCallTimeout, func(reply []byte, err error) {
		if err == nil {
			f.answered = append(f.answered, string(reply))
		}
	})
	f.RunFor(duration)
}

func (f *callFixture) requireServed(t *testing.T, expected ...string) {
	t.Helper()
	f.RunFor(time.Second)
	if !slices.Equal(f.served, expected) || !slices.Equal(f.answered, expected) {
		t.Errorf("served %q and answered %q, expected %q", f.served, f.answered, expected)
	}
}

func TestRequestIsDroppedAfterItsTimeout(t *testing.T) {
	f := newCallFixture()
	f.server.Pause()
	f.callAndRunFor("expired", testCallTimeout/2)
	f.callAndRunFor("delayed", testCallTimeout*3/4)
	f.server.Resume()
	f.requireServed(t, "first", "delayed")
}

func TestRequestIsServedAfterCallersClockFellBehind(t *testing.T) {
	f := newCallFixture()
	f.caller.SetClockRate(0.001)
	f.RunFor(time.Hour)
	f.caller.SetClockRate(1)
	f.callAndRunFor("repeated", time.Second)
	messageCount := 0
	f.SetFilter(func(*virtualtime.Packet) bool {
		messageCount++
		return true
	})
	f.callAndRunFor("direct", time.Second)
	f.requireServed(t, "first", "repeated", "direct")
	if messageCount != 2 {
		t.Errorf("the last call took %d messages, expected 2", messageCount)
	}
}
