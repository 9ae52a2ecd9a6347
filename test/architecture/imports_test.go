// Package architecture checks which packages may import which.
package architecture

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func listPackages(t *testing.T, arguments ...string) []string {
	t.Helper()
	output, err := exec.Command("go", append([]string{"list"}, arguments...)...).Output()
	if err != nil {
		t.Fatalf("go list %v: %v", arguments, err)
	}
	return strings.Fields(string(output))
}

func TestNodeImportsNoTool(t *testing.T) {
	dependencies := listPackages(t, "-deps", "sunkv/internal/node")
	if !slices.Contains(dependencies, "sunkv/internal/replica") {
		t.Fatal("the dependencies of the node lack the replica package")
	}
	for _, tool := range []string{"devcluster", "netemu", "scenario", "bench", "history", "virtual", "simulator"} {
		if slices.Contains(dependencies, "sunkv/internal/"+tool) {
			t.Errorf("the node depends on the tool package %s", tool)
		}
	}
}

func TestReplicationKnowsNothingOfRedis(t *testing.T) {
	dependencies := listPackages(t, "-deps", "sunkv/internal/multiraft", "sunkv/internal/router", "sunkv/internal/staging")
	for _, name := range []string{"resp", "command", "frontend"} {
		if slices.Contains(dependencies, "sunkv/internal/"+name) {
			t.Errorf("replication depends on the package %s", name)
		}
	}
}

func TestProtocolPackagesDoNoIO(t *testing.T) {
	for _, name := range []string{"liveness", "lease", "replica", "multiraft", "router", "planner", "forecast"} {
		for _, imported := range listPackages(t, "-f", `{{join .Imports " "}}`, "sunkv/internal/"+name) {
			if slices.Contains([]string{"net", "os", "crypto/rand"}, imported) {
				t.Errorf("package %s imports %s", name, imported)
			}
		}
	}
}
