// Package version numbers the formats of peer messages, log entries and stored data. docs/internals/versions.md
// explains how to change one.
package version

import (
	"fmt"
	"math"
)

// Number identifies a peer protocol, a stored format and the effects of log entries.
type Number uint32

const (
	// Initial is the version of a cluster that has recorded none, and the first that log entries record.
	Initial = 5
	// Unknown is above the versions of every binary.
	Unknown Number = math.MaxUint32
)

// Range holds the cluster versions that a binary supports.
type Range struct {
	Min Number `json:"min"`
	Max Number `json:"max"`
}

// Supported is the Range of this binary.
var Supported = Range{Min, Max}

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("version %d", r.Max)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// Info describes the versions of one node.
type Info struct {
	Supported Range `json:"supported"`
	// Active is the cluster version that the node has stored, or 0 before it joins a cluster.
	Active Number `json:"active"`
}

// Required returns the version that a peer's binary must at least support.
func (i Info) Required() Number { return max(i.Active, i.Supported.Min) }

// Accepts reports whether a node with the binary of peer may be in the same cluster as this one.
func (i Info) Accepts(peer Range) bool {
	return peer.Max >= i.Required() && (i.Active == 0 || peer.Min <= i.Active)
}

// AreCompatible reports whether two nodes may exchange messages.
func AreCompatible(a, b Info) bool { return a.Accepts(b.Supported) && b.Accepts(a.Supported) }
