// Package dashboard tests the dashboard in a real browser. It needs chromium on PATH, and playwright-core on NODE_PATH.
package dashboard

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "absolute path of a `directory` for a screenshot of each checked state")

func TestMain(m *testing.M) { processcluster.Main(m) }

func requireBrowser(t *testing.T) {
	processcluster.RequireProgram(t, "chromium", "--version")
	processcluster.RequireProgram(t, "node", "-e", "require('playwright-core')")
}

// runBrowserScript passes the cluster's addresses and the given parameters to a scenario of testdata/check_dashboard.js.
func runBrowserScript(t *testing.T, scenario string, cluster *devcluster.Cluster, parameters map[string]any) {
	parameters["browserPath"], _ = exec.LookPath("chromium")
	parameters["binary"], parameters["nodes"], parameters["screenshotDirectory"] = processcluster.BuildBinary(t), cluster.Nodes(), *screenshotDirectory
	encoded, _ := json.Marshal(parameters)
	if output, err := exec.CommandContext(t.Context(), "node", "testdata/check_dashboard.js", scenario, string(encoded)).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestDashboardOfASecuredCluster(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	directory, certsDirectory := t.TempDir(), t.TempDir()
	if err := certs.Generate(certsDirectory, nil, 24*time.Hour); err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, Directory: directory, CertsDirectory: certsDirectory})
	runBrowserScript(t, "secured", cluster, map[string]any{"directory": directory, "adminDirectory": filepath.Join(certsDirectory, "admin")})
}

// Time runs 60 times faster, so users who are 5 hours away arrive after 300 s. By then, 3 links of 0.05 Mbit/s can
// carry at most 5.6 MB, which is 14 of the 24 shards.
func TestWaveThatCannotFitIsAnnouncedHoursAhead(t *testing.T) {
	t.Parallel()
	const shardCount, shardBytes, minLateCount = 24, 400_000, 10
	cluster := processcluster.StartCluster(t, devcluster.Options{
		Regions: []string{"a", "b", "c", "d"}, RTTMillis: [][]float64{{0, 20, 20, 200}, {20, 0, 20, 200}, {20, 20, 0, 200}, {200, 200, 200, 0}},
	})
	node := cluster.Nodes()[0]
	admin, client := cluster.NewAdminClient(node), processcluster.NewRedisClient(t, node)
	origin := time.Date(2030, time.January, 8, 0, 0, 0, 0, time.UTC)
	history := "start,minutes,shard,region,reads,writes\n"
	for index := range shardCount {
		name, value := fmt.Sprint("team-", index), make([]byte, shardBytes)
		rand.Read(value)
		testwait.Until(t, "the shard is written", func() bool { return client.Set(t.Context(), "{"+name+"}key", value, 0).Err() == nil })
		for day := -14; day < 0; day++ {
			history += fmt.Sprintf("%s,480,%s,d,8000,400\n", origin.AddDate(0, 0, day).Add(5*time.Hour).Format(time.RFC3339), name)
		}
	}
	clock := map[string]any{"real_origin": time.Now(), "scenario_origin": origin, "day_seconds": 1440}
	if err := admin.Patch(t.Context(), "/v1/settings", map[string]any{"link_mbit_s": 0.05, "scenario_clock": clock}, nil); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "every node has the settings", func() bool {
		return !slices.ContainsFunc(cluster.Nodes(), func(node devcluster.Node) bool {
			var settings map[string]any
			return cluster.NewAdminClient(node).Get(t.Context(), "/v1/settings", &settings) != nil || settings["link_mbit_s"] != 0.05
		})
	})
	if err := admin.Upload(t.Context(), http.MethodPost, "/v1/demand", "text/csv", strings.NewReader(history), nil); err != nil {
		t.Fatal(err)
	}
	var output string
	defer func() { t.Log(output) }()
	warning := regexp.MustCompile(`staging_late: (\d+) of 24 shard copies .* deadline is in [2-4] h`)
	testwait.Until(t, "status warns of the late copies", func() bool {
		output, _ = processcluster.RunCommand(t, "status", "--admin", node.AdminAddress)
		var lateCount int
		if match := warning.FindStringSubmatch(output); match != nil {
			lateCount, _ = strconv.Atoi(match[1])
		}
		return lateCount >= minLateCount && lateCount < shardCount
	})
	t.Run("browser", func(t *testing.T) {
		requireBrowser(t)
		runBrowserScript(t, "late", cluster, map[string]any{})
	})
}

func TestDashboardDuringMovesAndFailures(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	directory := t.TempDir()
	cluster := processcluster.StartCluster(t, devcluster.Options{Directory: directory})
	client := processcluster.NewRedisClient(t, cluster.Nodes()[0])
	for _, name := range []string{"acme", "globex"} {
		testwait.Until(t, "the shard is written", func() bool { return client.Set(t.Context(), "{"+name+"}key", "value", 0).Err() == nil })
	}
	for range 40 {
		testwait.Until(t, "the shard is read", func() bool { return client.Get(t.Context(), "{acme}key").Err() == nil })
	}
	runBrowserScript(t, "failures", cluster, map[string]any{"directory": directory})
}
