package server

import (
	"bytes"
	"hash/crc32"
	"slices"

	"sunkv/internal/redis/command"
	"sunkv/internal/topology"
)

// sharedConnectionLibraries holds the LIB-NAME of each library that shares one connection among its callers, and
// continues on a new one without telling them. Such a library reorders commands when its slot map changes, and loses a
// WATCH at each reconnect. See journal/client-contract.md.
var sharedConnectionLibraries = []string{"ioredis", "node-redis"}

// findSharedConnectionLibrary returns the element of sharedConnectionLibraries that libraryName names, or "". A framework
// can append its own name in parentheses.
func findSharedConnectionLibrary(libraryName []byte) string {
	if name, _, _ := bytes.Cut(libraryName, []byte("(")); slices.Contains(sharedConnectionLibraries, string(name)) {
		return string(name)
	}
	return ""
}

// isShared reports whether the connection has declared one of sharedConnectionLibraries.
func (c *connection) isShared() bool { return c.sharingLibrary != "" }

// checkWatchAllowed returns the reply to a WATCH that the client's library could lose.
func (c *connection) checkWatchAllowed() error {
	if !c.isShared() || c.server.config.Topology.Settings().AllowSharedWatch {
		return nil
	}
	return command.Errorf("ERR WATCH is refused, because %s loses it when it reconnects: put REQUIRE in the MULTI block instead, "+
		"or accept lost updates with `sunkv settings --allow-shared-watch`", c.sharingLibrary)
}

// findRegionalNode returns the only node of the constant slot map, which a shared connection gets. It is equal at all
// nodes of the region.
func (c *connection) findRegionalNode() (topology.Node, error) {
	clusterView := c.server.config.Topology
	self := clusterView.Self()
	address := clusterView.Settings().RegionalAddresses[self.Region]
	if address == "" {
		if nodeCount := len(topology.ListRegionNodes(clusterView, self.Region)); nodeCount > 1 {
			err := command.Errorf("ERR the cluster client of %s needs one address for the %d nodes of the region %q: use its standalone client, "+
				"or name a TCP load balancer with `sunkv settings --regional-address REGION=HOST:PORT`", c.sharingLibrary, nodeCount, self.Region)
			// ioredis retries forever, and omits this text from its own error's message.
			c.server.slotMapWarning.Do(func() { c.server.config.Logger.Warn("refused a client's request for the slot map", "error", err) })
			return topology.Node{}, err
		}
		address = self.ClientAddress
	}
	return topology.Node{ID: topology.NodeID(crc32.ChecksumIEEE([]byte(address))), ClientAddress: address}, nil
}
