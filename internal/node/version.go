package node

import "runtime/debug"

// releaseVersion is set by scripts/build-release.sh.
var releaseVersion string

// Version returns the version of a release, or else the one that the Go toolchain derived from the commit, or "(devel)".
func Version() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
