package version

import (
	"fmt"
	"sync/atomic"
)

// Gate holds the cluster version of one node. It is safe for concurrent use. A nil Gate is that of this binary
// outside a cluster.
type Gate struct {
	supported Range
	active    atomic.Uint32
}

// NewGate returns the Gate of a node that knows no cluster version yet.
func NewGate(supported Range) *Gate { return &Gate{supported: supported} }

// Info returns the node's versions.
func (g *Gate) Info() Info {
	if g == nil {
		return Info{Supported: Supported}
	}
	return Info{g.supported, Number(g.active.Load())}
}

// Current returns the version whose messages, log entries and stored formats the node may produce.
func (g *Gate) Current() Number { return g.Info().Required() }

// IsActive reports whether the node may use what version introduced. It never becomes false again.
func (g *Gate) IsActive(version Number) bool { return version <= g.Current() }

// Activate sets the cluster version, which must not fall, and must already be the format version of the node's store.
func (g *Gate) Activate(version Number) { g.active.Store(uint32(version)) }

// NewInactiveError tells a user that feature is unavailable until the cluster has minVersion.
func NewInactiveError(feature string, minVersion Number) error {
	return fmt.Errorf("%s needs cluster version %d, which is not finalized: see sunkv upgrade status", feature, minVersion)
}
