package backup

import (
	"slices"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/topology"
)

// maxSourceNameCount bounds the size of shard.Settings after a long chain of copies.
const maxSourceNameCount = 16

// ListSourceNames returns shard.Settings.SourceNames for a restore of header as targetName.
// Above maxSourceNameCount, it keeps the first name and the newest ones.
func ListSourceNames(header *backupfile.Header, targetName string) [][]byte {
	savedName, targetBaseName := topology.FindBaseName(string(header.Name)), topology.FindBaseName(targetName)
	names := slices.DeleteFunc(append(slices.Clone(header.SourceNames), []byte(savedName)), func(name []byte) bool { return string(name) == targetBaseName })
	if len(names) > maxSourceNameCount {
		names = slices.Delete(names, 1, len(names)-maxSourceNameCount+1)
	}
	return names
}
