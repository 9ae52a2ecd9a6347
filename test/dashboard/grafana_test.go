package dashboard

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestGrafanaQueriesParseAndUseExportedMetrics(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "promtool", "--version")
	encoded, err := os.ReadFile("../../deploy/grafana.json")
	if err != nil {
		t.Fatal(err)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(encoded, &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("grafana.json has %d panels, and the error %v", len(dashboard.Panels), err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rulePath := filepath.Join(t.TempDir(), "rules.yml")
			if err := os.WriteFile(rulePath, fmt.Appendf(nil, "groups: [{name: grafana, rules: [{record: query, expr: %q}]}]", target.Expr), 0o600); err != nil {
				t.Fatal(err)
			}
			if output, err := exec.CommandContext(t.Context(), "promtool", "check", "rules", rulePath).CombinedOutput(); err != nil {
				t.Errorf("query %q: %v\n%s", target.Expr, err, output)
			}
		}
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	admin := cluster.NewAdminClient(cluster.Nodes()[0])
	for _, name := range regexp.MustCompile(`\b(sunkv|process|go)_\w+`).FindAllString(string(encoded), -1) {
		sample := regexp.MustCompile(`(?m)^` + name + `[{ ]`)
		testwait.Until(t, "the node exports "+name, func() bool {
			body, err := admin.Stream(t.Context(), http.MethodGet, "/metrics", "", nil)
			if err != nil {
				return false
			}
			defer body.Close()
			metrics, _ := io.ReadAll(body)
			return sample.Match(metrics)
		})
	}
}
