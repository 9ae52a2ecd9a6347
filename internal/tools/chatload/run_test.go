package chatload

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/testing/processcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

const tinyWorkload = `{"name": "tiny", "seconds": 4, "link_mbit_s": 100, "phases": [{"name": "all"}], "actions_per_user_hour": {"post": 1800},
	"faults": [{"action": "pause", "target": "oregon", "start_seconds": 1, "seconds": 1}],
	"workspaces": [{"name": "w", "size_mb": 1, "home_region": "tokyo", "teams": [{"region": "tokyo", "user_count": 4, "notice": "history"},
		{"region": "mumbai", "user_count": 1, "notice": "hint"}, {"region": "frankfurt", "user_count": 4, "notice": "none", "start_seconds": 1}]}]}`

func writeWorkload(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "workload.json")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestCommandMeasuresAnUnannouncedTeam(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, err := processcluster.RunCommand(t, "bench", "chat", writeWorkload(t, tinyWorkload), "--json", reportPath)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var report Report
	if content, err := os.ReadFile(reportPath); err != nil || json.Unmarshal(content, &report) != nil {
		t.Fatalf("the report is %q: %v", content, err)
	}
	if report.WriteCount == 0 || report.Groups["role"]["unannounced"].RemoteReadShare == 0 || report.InterRegionBytes == 0 || len(report.Arrivals) != 1 {
		t.Errorf("unexpected report:\n%s", output)
	}
}

func TestBuiltInWorkloadsAreValid(t *testing.T) {
	for _, name := range []string{"machine-failure", "overlap", "surprise"} {
		if workload, err := ReadWorkload(name); err != nil || workload.Name != name {
			t.Errorf("ReadWorkload(%q) returned %v, %v", name, workload, err)
		}
	}
}

func TestInvalidWorkloadNamesTheCause(t *testing.T) {
	for _, change := range [][3]string{
		{`"seconds": 4`, `"second": 4`, `"second"`}, {`"post"`, `"shout"`, `"shout"`}, {`"mumbai"`, `"paris"`, "paris"},
		{`"seconds": 4`, `"seconds": 4, "nodes_per_region": 0`, "nodes_per_region 0"},
	} {
		if _, err := ReadWorkload(writeWorkload(t, strings.Replace(tinyWorkload, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), change[2]) {
			t.Errorf("with %s, the error is %v, expected one with %s", change[1], err, change[2])
		}
	}
}

func TestWrongRepliesAreViolations(t *testing.T) {
	target, random := newObject("{w}channel", 5), rand.New(rand.NewPCG(1, 1))
	buildEntry := func(id string, valueVersion uint64) reply {
		value := createValue(random, target.formatEntryLabel(valueVersion), liveValueBytes)
		return reply{elements: []reply{{text: id}, {elements: []reply{{text: "m"}, {text: value}}}}}
	}
	for name, entries := range map[string][]reply{
		"correct": {buildEntry("1-5", 5), buildEntry("1-4", 4)}, "stale": {buildEntry("1-4", 4), buildEntry("1-3", 3)},
		"unwritten": {buildEntry("1-6", 6), buildEntry("1-5", 5)}, "gap": {buildEntry("1-5", 5), buildEntry("1-3", 3)},
		"short": {buildEntry("1-5", 5)}, "wrong value": {buildEntry("1-5", 5), buildEntry("1-4", 3)},
	} {
		if err := target.buildPageRead(0, 2).checkReply(reply{elements: entries}); (err == nil) != (name == "correct") {
			t.Errorf("the check of the %s page returned %v", name, err)
		}
	}
}
