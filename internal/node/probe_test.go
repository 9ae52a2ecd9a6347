package node_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
