package architecture

import (
	"slices"
	"strings"
	"testing"
)

// layers lists the directories of internal. Each may import only itself and those before it.
var layers = []string{
	"version", "topology", "platform", "adminapi", "kv", "storage", "shard", "pubsub", "redis", "replication", "router", "placement", "control",
	"node", "tools", "testing",
}

// findLayer returns the index in layers of importPath, or -1 if the package is outside internal.
func findLayer(t *testing.T, importPath string) int {
	t.Helper()
	relativePath, isInternal := strings.CutPrefix(importPath, "sunkv/internal/")
	if !isInternal {
		return -1
	}
	directory, _, _ := strings.Cut(relativePath, "/")
	index := slices.Index(layers, directory)
	if index < 0 {
		t.Fatalf("package %s is in none of the layers %v", importPath, layers)
	}
	return index
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for _, edge := range listPackages(t, "-f", `{{range .Imports}}{{$.ImportPath}}>{{.}} {{end}}`, "sunkv/...") {
		importer, imported, _ := strings.Cut(edge, ">")
		highestLayer := findLayer(t, importer)
		if highestLayer < 0 {
			highestLayer = slices.Index(layers, "tools")
		}
		if findLayer(t, imported) > highestLayer {
			t.Errorf("package %s imports %s, which is above the layer %s", importer, imported, layers[highestLayer])
		}
	}
}
