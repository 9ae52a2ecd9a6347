package transport

import (
	"net"
	"strings"
	"testing"

	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

func newGate(minVersion, maxVersion, active version.Number) *version.Gate {
	gate := version.NewGate(version.Range{Min: minVersion, Max: maxVersion})
	gate.Activate(active)
	return gate
}

func TestHandshakeComparesVersions(t *testing.T) {
	for name, test := range map[string]struct {
		first, second *version.Gate
		expectedCause string
	}{
		"before finalizing":              {newGate(5, 5, 5), newGate(5, 6, 5), ""},
		"during finalizing":              {newGate(5, 6, 5), newGate(5, 6, 6), ""},
		"new node":                       {newGate(5, 6, 0), newGate(6, 7, 6), ""},
		"old binary":                     {newGate(5, 5, 5), newGate(5, 6, 6), `restart node "node1" with a binary that supports version 6`},
		"new node with an old binary":    {newGate(5, 5, 0), newGate(5, 6, 6), `restart node "node1" with a binary that supports version 6`},
		"new node with a too new binary": {newGate(6, 7, 0), newGate(5, 6, 5), `restart node "node1" with a binary that supports version 5`},
		"new node without overlap":       {newGate(6, 7, 0), newGate(5, 5, 5), `restart node "node1" with a binary that supports version 5`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startNode(t, 1, Config{Versions: test.first}), startNode(t, 2, Config{Versions: test.second})
			for dialer, acceptor := range map[*testNode]*testNode{a: b, b: a} {
				_, err := dialer.discover(acceptor.self.PeerAddress)
				for _, cause := range []string{dialer.FindIncompatibleNodes()[acceptor.self.ID], acceptor.FindIncompatibleNodes()[dialer.self.ID]} {
					if isRefused := test.expectedCause != ""; isRefused != (err != nil) || isRefused != (cause != "") || !strings.HasSuffix(cause, test.expectedCause) {
						t.Errorf("%s got the error %v and the cause %q, expected %q", dialer.self.Name, err, cause, test.expectedCause)
					}
				}
			}
		})
	}
}

func TestHelloOfVersion4IsRefused(t *testing.T) {
	acceptor := startNode(t, 1, Config{Versions: newGate(5, 5, 5)})
	connection, err := net.Dial("tcp", acceptor.self.PeerAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	encoded := hello{Node: topology.Node{ID: 2, Name: "old"}, BootID: 1}.encode()
	encoded[len(helloMagic)] = 4
	_, _ = connection.Write(encoded)
	if answer, _, err := readHello(connection); !strings.Contains(answer.Rejection, `node "old" supports only version 4`) {
		t.Errorf("the answer has the rejection %q and the error %v", answer.Rejection, err)
	}
}

func TestActivationEndsOpenConnectionsWithOldBinaries(t *testing.T) {
	gate := newGate(5, 6, 5)
	upgraded, old := startNode(t, 1, Config{Versions: gate}), startNode(t, 2, Config{Versions: newGate(5, 5, 5)})
	upgraded.runOnLoop(func() { upgraded.AddNode(old.self) })
	for _, pair := range [][2]*testNode{{upgraded, old}, {old, upgraded}} {
		pair[0].send(pair[1].self.ID, []byte("before"))
		testwait.Receive(t, pair[1].received)
	}
	upgraded.runOnLoop(func() {
		gate.Activate(6)
		upgraded.CloseIncompatibleConnections()
	})
	testwait.Until(t, "a message arrives, or the old node knows why none does", func() bool {
		upgraded.send(old.self.ID, []byte("after"))
		old.send(upgraded.self.ID, []byte("after"))
		return len(old.FindIncompatibleNodes())+len(old.received)+len(upgraded.received) > 0
	})
	old.waitForEmptyQueue(t, upgraded.self.ID)
	// A message on a connection that stayed open can still be in transit.
	upgraded.waitForEmptyQueue(t, old.self.ID)
	old.runOnLoop(func() {})
	if len(old.received)+len(upgraded.received) > 0 {
		t.Errorf("the old node received %d messages and the upgraded one %d, expected none", len(old.received), len(upgraded.received))
	}
}
