package reads_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

const (
	loopbackHost                 = "127.0.0.1"
	measuredRegion, sourceRegion = "measured", "source"
	// failureDetectionDelay is the time after which new shards avoid a node that was killed.
	failureDetectionDelay = 3 * time.Second
)

// measuredNode is one of four nodes in four regions, between which there is no delay.
type measuredNode struct {
	endpoint
	admin, sourceAdmin *adminapi.Client
	dataDirectory      string
}

// startMeasuredNode loads copied into the other nodes only. It confines this process to generatorCores.
func startMeasuredNode(b *testing.B, cores string, cacheMiB int, copied *dataset) measuredNode {
	options := devcluster.Options{
		Directory: b.TempDir(), BasePort: *basePort, Regions: []string{measuredRegion, sourceRegion, "third", "fourth"}, DisableEmulator: true,
		NodeFlags: []string{"--cache-mib", strconv.Itoa(cacheMiB)},
		BuildCommandPrefix: func(node devcluster.Node) []string {
			if node.Region == measuredRegion {
				return []string{"taskset", "-c", cores}
			}
			return []string{"taskset", "-c", *followerCores + "," + *serverCores + "," + *generatorCores}
		},
	}
	var credentials *certs.Caller
	if *usesTLS {
		options.CertsDirectory = filepath.Join(b.TempDir(), "certs")
		err := certs.Generate(options.CertsDirectory, []string{loopbackHost}, 365*24*time.Hour)
		failOnError(b, err)
		credentials, err = certs.LoadClient(filepath.Join(options.CertsDirectory, certs.ClientDirectory))
		failOnError(b, err)
	}
	cluster := processcluster.StartCluster(b, options)
	pinProcess(b, os.Getpid(), *generatorCores)
	nodes := cluster.Nodes()
	sourceAdmin := cluster.NewAdminClient(nodes[1])
	failOnError(b, sourceAdmin.Patch(b.Context(), "/v1/settings", map[string]float64{"link_mbit_s": 10_000}, nil))
	if copied.shardCount > 0 {
		restartNode, err := cluster.InjectFault(devcluster.Fault{Action: "kill", Target: measuredRegion})
		failOnError(b, err)
		time.Sleep(failureDetectionDelay)
		endpoint{address: nodes[1].ClientAddress, credentials: credentials}.preloadDataset(b, copied)
		restartNode()
		failOnError(b, cluster.WaitUntilReady(b.Context()))
	}
	for _, follower := range nodes[1:] {
		pinProcess(b, follower.PID, *followerCores)
	}
	node := cluster.Nodes()[0]
	return measuredNode{endpoint{node.ClientAddress, node.PID, credentials}, cluster.NewAdminClient(node), sourceAdmin, filepath.Join(options.Directory, node.Name)}
}
