package shard

import (
	"sunkv/internal/kv"
	"sunkv/internal/version"
)

// FindMinVersion is kv.VersionChecker.FindMinVersion for the whole write.
func (x *Write) FindMinVersion(machine kv.StateMachine) version.Number {
	if len(x.unknownFields) > 0 {
		return version.Unknown
	}
	if checker, canCheck := machine.(kv.VersionChecker); canCheck && !x.IsLoad {
		return checker.FindMinVersion(x.Payload)
	}
	return 0
}
