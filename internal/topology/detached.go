package topology

import (
	"fmt"
	"regexp"
	"strings"
)

// A detached shard holds the keys of its base name, but has a name that no hash tag can equal, so it serves no client.
// It shares the slot of its base name, and therefore its nodes and its part of the catalog.

const (
	archiveInfix  = SystemShardPrefix + "archive-"
	incomingInfix = SystemShardPrefix + "incoming-"
)

var detachedSuffixPattern = regexp.MustCompile(`^(` + archiveInfix + `|` + incomingInfix + `)[0-9a-f]{16}$`)

// FormatArchiveName returns the name that the shard with replacedID gets when another one takes baseName.
func FormatArchiveName(baseName string, replacedID uint64) string {
	return fmt.Sprintf("%s%s%016x", baseName, archiveInfix, replacedID)
}

// FormatIncomingName returns the name under which the successor of the shard with replacedID is loaded.
func FormatIncomingName(baseName string, replacedID uint64) string {
	return fmt.Sprintf("%s%s%016x", baseName, incomingInfix, replacedID)
}

// FindBaseName returns the hash tag of a detached shard's keys, and any other shardName unchanged.
func FindBaseName(shardName string) string {
	if index := strings.Index(shardName, SystemShardPrefix); index > 0 && detachedSuffixPattern.MatchString(shardName[index:]) {
		return shardName[:index]
	}
	return shardName
}

// IsDetachedShard reports whether shardName is a result of FormatArchiveName or FormatIncomingName.
func IsDetachedShard(shardName string) bool { return len(FindBaseName(shardName)) < len(shardName) }

// IsIncomingShard reports whether shardName is a result of FormatIncomingName.
func IsIncomingShard(shardName string) bool {
	return strings.HasPrefix(shardName[len(FindBaseName(shardName)):], incomingInfix)
}
