package clients_test

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestLibrariesFollowAnAddedAndARemovedNode(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "node", "--eval", "['ioredis', 'redis'].map(require)")
	for _, library := range []string{"ioredis", "node-redis"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, NodesPerRegion: 2, DisableEmulator: true})
			first := cluster.Nodes()[0]
			port, err := devcluster.FindFreePorts(1)
			if err != nil {
				t.Fatal(err)
			}
			formatAddress := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
			const adminOffset, peerOffset = 1, 2
			added := exec.CommandContext(t.Context(), processcluster.BuildBinary(t), "node", "--name", "added", "--region", first.Region, "--data-dir", t.TempDir(),
				"--client-address", formatAddress(port), "--admin-address", formatAddress(port+adminOffset), "--peer-address", formatAddress(port+peerOffset),
				"--join", formatAddress(int(netip.MustParseAddrPort(first.ClientAddress).Port())+peerOffset))
			runScriptDuring(t, func() {
				exited := make(chan error, 1)
				go func() { exited <- added.Run() }()
				observer := processcluster.NewRedisClient(t, first)
				testwait.Until(t, "the client routes to the added node", func() bool { return observer.Exists(t.Context(), "{test}discovered").Val() == 1 })
				_, removeErr := processcluster.RunCommand(t, "node", "remove", "added", "--admin", first.AdminAddress)
				if err := errors.Join(removeErr, testwait.Receive(t, exited)); err != nil {
					t.Error(err)
				}
			}, "node", "testdata/check_node_changes.js", library, first.ClientAddress, formatAddress(port))
		})
	}
}
