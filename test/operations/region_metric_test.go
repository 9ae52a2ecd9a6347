package operations

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestDrainingRegionIsLiveUntilItFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Regions: []string{"a", "b", "c", "d"}})
	readMetrics := func() string {
		body, err := f.NewAdminClient(f.Nodes()[0]).Stream(t.Context(), http.MethodGet, "/metrics", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		metrics, err := io.ReadAll(body)
		if err != nil {
			t.Fatal(err)
		}
		return string(metrics)
	}
	// The allowed regions keep the drain from finishing. An earlier restriction would make the removal fail.
	f.expectOutput("", "node", "remove", "d-1", "--no-wait")
	f.expectOutput("a, b, d", "shard", "create", "restricted", "--regions", "a,b,d")
	const series = `sunkv_region_live{peer_region="d",region="d"}`
	testwait.Until(t, "region d is live while its node drains", func() bool {
		metrics := readMetrics()
		return strings.Contains(metrics, `sunkv_members{health="draining"} 1`) && strings.Contains(metrics, series+" 1")
	})
	f.killRegion("d")
	testwait.Until(t, "region d is not live after a kill", func() bool { return strings.Contains(readMetrics(), series+" 0") })
}
