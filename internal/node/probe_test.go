package node_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestProbeWithoutPasswordGetsNoCause(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := certs.Generate(directory, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	caller, err := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
	if err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Directory: directory, Regions: processcluster.ThreeRegions, CertsDirectory: directory})
	node := cluster.Nodes()[0]
	if _, err := cluster.InjectFault(devcluster.Fault{Action: "kill", Target: cluster.Nodes()[1].Region}); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "an operator learns which node prevents a stop", func() bool {
		err := cluster.NewAdminClient(node).Get(t.Context(), "/readyz/stop", nil)
		return err != nil && !strings.Contains(err.Error(), "admin password")
	})
	err = adminapi.NewTLSClient(node.AdminAddress, caller.TLS, "").Get(t.Context(), "/readyz/stop", nil)
	if !adminapi.HasStatus(err, http.StatusServiceUnavailable) || !strings.Contains(err.Error(), "admin password") || strings.Contains(err.Error(), "shard") {
		t.Errorf("a probe without the password returned %v, expected status 503 without the cause", err)
	}
}

func TestHelloReportsTheReadinessOfARestartedNode(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	node := cluster.Nodes()[0]
	client := processcluster.NewRedisClient(t, node)
	setUntilAcknowledged(t, client, "{acme}key", "value")
	restartNode, err := cluster.InjectFault(devcluster.Fault{Action: "kill", Target: node.Name})
	if err != nil {
		t.Fatal(err)
	}
	// The node cannot become ready while the other regions are paused.
	var resumeFunctions []func()
	for _, other := range cluster.Nodes()[1:] {
		resume, err := cluster.InjectFault(devcluster.Fault{Action: "pause", Target: other.Name})
		if err != nil {
			t.Fatal(err)
		}
		resumeFunctions = append(resumeFunctions, resume)
	}
	restartNode()
	fetchReadiness := func() (helloField any, isServing bool) {
		isServing = cluster.NewAdminClient(node).Get(t.Context(), "/readyz/serving", nil) == nil
		hello := redis.NewMapStringInterfaceCmd(t.Context(), "hello")
		_ = client.Process(t.Context(), hello) // An error leaves the field nil.
		return hello.Val()["ready"], isServing
	}
	testwait.Until(t, "HELLO reports an unready node", func() bool {
		field, isServing := fetchReadiness()
		return field == int64(0) && !isServing
	})
	for _, resume := range resumeFunctions {
		resume()
	}
	testwait.Until(t, "HELLO reports a ready node", func() bool {
		field, isServing := fetchReadiness()
		return field == int64(1) && isServing
	})
}
