package version

// This binary runs in a cluster of any version from Min to Max.
const (
	Min = 5
	Max = 7
)
