package version

// This binary runs in a cluster of any version from Min to Max. It raises the version of an older cluster to Min, once
// all nodes of that have stopped.
const (
	Min = 6
	Max = 7
)
