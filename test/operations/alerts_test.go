package operations

import (
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"sunkv/internal/testing/processcluster"
)

// sumMetric sums an integer metric without labels over the nodes that answer.
func (f *fixture) sumMetric(name string) (sum int) {
	for _, node := range f.Nodes() {
		body, err := f.NewAdminClient(node).Stream(f.t.Context(), http.MethodGet, "/metrics", "", nil)
		if err != nil {
			continue
		}
		metrics, _ := io.ReadAll(body)
		body.Close()
		if match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(metrics); match != nil {
			value, _ := strconv.Atoi(string(match[1]))
			sum += value
		}
	}
	return sum
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	processcluster.RequireProgram(t, "promtool", "--version")
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
