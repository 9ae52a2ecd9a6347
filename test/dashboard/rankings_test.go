package dashboard

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestSlowReadsAndCutLink(t *testing.T) {
	t.Parallel()
	const name = "workspace-with-a-long-common-prefix-0001"
	const key = "{" + name + "}key"
	directory := t.TempDir()
	cluster := processcluster.StartCluster(t, devcluster.Options{
		Directory: directory, Regions: []string{"a", "b", "c"}, RTTMillis: [][]float64{{0, 60, 60}, {60, 0, 60}, {60, 60, 0}},
	})
	node := cluster.Nodes()[0]
	client := processcluster.NewRedisClient(t, node)
	writeKey := func() bool { return client.Set(t.Context(), key, strings.Repeat("v", 50_000), 0).Err() == nil }
	testwait.Until(t, "the shard is written", writeKey)
	t.Log(processcluster.RunCommand(t, "shard", "pin", name, "--leader", "b", "--wait", "--admin", node.AdminAddress))
	testwait.Until(t, "SLOWLOG has a remote read", func() bool {
		client.Get(t.Context(), key)
		entries := client.SlowLogGet(t.Context(), 1).Val()
		return len(entries) == 1 && slices.Equal(entries[0].Args, []string{"GET", key}) && entries[0].ClientName == "cause=remote" && entries[0].Duration > 10*time.Millisecond
	})
	if err := client.Do(t.Context(), "SLOWLOG", "RESET").Err(); err != nil || client.Do(t.Context(), "SLOWLOG", "LEN").Val() != int64(0) {
		t.Errorf("SLOWLOG LEN is not 0 after SLOWLOG RESET, whose error is %v", err)
	}
	for ranking, pattern := range map[string]string{"slow-reads": `a +\d+ +remote`, "writes": `a +\d+`, "size": `b +50\d{3}`} {
		expected := regexp.MustCompile(name + `" +` + pattern)
		testwait.Until(t, "the shard is ranked by "+ranking, func() bool {
			output, _ := processcluster.RunCommand(t, "shard", "list", "--top", ranking, "--admin", node.AdminAddress)
			return writeKey() && client.Get(t.Context(), key).Err() == nil && expected.MatchString(output)
		})
	}
	t.Run("browser", func(t *testing.T) {
		requireBrowser(t)
		runBrowserScript(t, "rankings", cluster, map[string]any{"directory": directory, "shard": name})
	})
}
