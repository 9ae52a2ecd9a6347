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

func TestReplicationKnowsNothingOfRedis(t *testing.T) {
	dependencies := listPackages(t, "-deps", "sunkv/internal/replication/multiraft", "sunkv/internal/router", "sunkv/internal/replication/staging")
	for _, name := range []string{"redis/resp", "redis/command", "redis/server"} {
		if slices.Contains(dependencies, "sunkv/internal/"+name) {
			t.Errorf("replication depends on the package %s", name)
		}
	}
}

func TestClientDoesNotImportTheStateMachine(t *testing.T) {
	if slices.Contains(listPackages(t, "-deps", "sunkv/client"), "sunkv/internal/redis/command") {
		t.Error("the client depends on the package redis/command")
	}
}

func TestProtocolPackagesDoNoIO(t *testing.T) {
	for _, name := range []string{
		"replication/liveness", "replication/lease", "replication/replica", "replication/multiraft", "router", "placement/planner",
		"placement/forecast", "replication/peerlink", "replication/campaign", "replication/leasecache", "replication/readjob", "replication/apply", "replication/logwriter",
	} {
		for _, imported := range listPackages(t, "-f", `{{join .Imports " "}}`, "sunkv/internal/"+name) {
			if slices.Contains([]string{"net", "os", "crypto/rand"}, imported) {
				t.Errorf("package %s imports %s", name, imported)
			}
		}
	}
}
