package main

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/tools/backtest"
)

func TestBacktestOfGeneratedScenario(t *testing.T) {
	execute := func(args ...string) string {
		t.Helper()
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(args)
		root.SetOut(&output)
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatalf("sunkv %v: %v", args, err)
		}
		return output.String()
	}
	directory := t.TempDir()
	if summary := execute("scenario", "generate", "demo", directory, "--shards", "20"); !strings.Contains(summary, "20 shards") {
		t.Errorf("the summary is %q, expected it to name 20 shards", summary)
	}
	args := []string{"forecast", "backtest", filepath.Join(directory, "demand.csv.gz"), "--hints", filepath.Join(directory, "hints.csv")}
	if table := execute(args...); !strings.Contains(table, "same-hour-last-week") {
		t.Errorf("the table lacks the baseline:\n%s", table)
	}
	var report backtest.Report
	if err := json.Unmarshal([]byte(execute(append(args, "--json", "--test-start", "2027-06-14")...)), &report); err != nil {
		t.Fatal(err)
	}
	if len(report.Scores) != 4 || report.ArrivalCount == 0 || report.TestStart.Day() != 14 {
		t.Errorf("the report is %+v, expected 4 forecasters and some arrivals from June 14 on", report)
	}
}
