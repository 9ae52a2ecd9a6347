package replica

import (
	"sunkv/internal/kv"
	"sunkv/internal/version"
)

// findMinVersion returns the version that a binary must support to apply the entry. A field or a payload that this
// binary does not know gives version.Unknown, so that a missing gate stops the replica too.
func (e *entry) findMinVersion(machine kv.StateMachine) version.Number {
	logged := version.Number(e.command.Version)
	switch {
	case logged == 0:
		// Another replica may have applied the entry before version 5, whatever it holds.
		return 0
	case len(e.command.unknownFields) > 0:
		return version.Unknown
	}
	return max(logged, e.write.FindMinVersion(machine))
}

// findMaxVersion returns the highest version of an entry or a state that the replica can use.
func (c *core) findMaxVersion() version.Number { return c.env.Versions.Info().Supported.Max }

// computeEntryVersion returns Command.Version for a new entry.
func (c *core) computeEntryVersion() uint32 { return uint32(c.env.Versions.Current()) }
