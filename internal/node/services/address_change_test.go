package services_test

import (
	"slices"
	"testing"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// handshakeRecorder reports each node that Discover finds.
type handshakeRecorder struct {
	peer.Network
	onHandshake func(topology.NodeID)
}

func (r handshakeRecorder) Discover(address string, done func(topology.Node, uint64, error)) {
	r.Network.Discover(address, func(found topology.Node, clusterID uint64, err error) {
		r.onHandshake(found.ID)
		done(found, clusterID, err)
	})
}

// The virtual network delivers by node id, so a filter drops the messages between nodes that know only old addresses.
func TestAllAddressesChangeAtOnce(t *testing.T) {
	for name, selectJoinIndex := range map[string]func(index int) int{
		"first node": func(int) int { return 0 }, "second node": func(int) int { return 1 }, "chain": func(index int) int { return max(index-1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			hasHandshake := make(map[[2]topology.NodeID]bool)
			c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, NodesPerRegion: 2, Configure: func(config *services.Config) {
				config.Network = handshakeRecorder{config.Network, func(found topology.NodeID) {
					hasHandshake[[2]topology.NodeID{config.Self.ID, found}], hasHandshake[[2]topology.NodeID{found, config.Self.ID}] = true, true
				}}
			}})
			c.CreateShard(c.Nodes[0], "s")
			for index, node := range c.Nodes {
				node.Description.PeerAddress += ":2"
				node.JoinAddresses = []string{c.Nodes[selectJoinIndex(index)].Self.Name + ":2"}
			}
			clear(hasHandshake)
			c.SetFilter(func(packet *virtualtime.Packet) bool {
				return packet.From == packet.To || hasHandshake[[2]topology.NodeID{packet.From, packet.To}]
			})
			c.Restart(c.Nodes...)
			for _, node := range c.Nodes {
				c.WaitUntil(node.Self.Name+" lists the new addresses", 4*recoveryTimeout, func() bool {
					return !slices.ContainsFunc(node.Topology.Nodes(), func(member topology.Node) bool { return member.PeerAddress == member.Name })
				})
				if reply := c.MustRun(node, "GET", "{s}seed"); reply != "$4\r\nseed\r\n" {
					t.Errorf("GET = %q at %s, expected the value seed", reply, node.Self.Name)
				}
			}
		})
	}
}
