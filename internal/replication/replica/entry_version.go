package replica

import (
	"sunkv/internal/kv"
	"sunkv/internal/version"
)

// findMinVersion returns the version that a binary must support to apply the entry. A field or a payload that this
// binary does not know gives version.Unknown, so that a missing gate stops the replica too.
func (e *entry) findMinVersion(machine kv.StateMachine) version.Number {
	logged := version.Number(e.command.Version)
	switch checker, canCheck := machine.(kv.VersionChecker); {
	case logged == 0:
		// Another replica may have applied the entry before version 5, whatever it holds.
	case len(e.command.unknownFields) > 0 || e.write.HasUnknownFields():
		return version.Unknown
	case canCheck && !e.write.IsLoad:
		return max(logged, checker.FindMinVersion(e.write.Payload))
	}
	return logged
}

// computeEntryVersion returns Command.Version for a new entry.
func (c *core) computeEntryVersion() uint32 { return version.Max }
