package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"sunkv/internal/testing/processcluster"
)

// TestMain lowers the default of -parallel. The tests send at a fixed rate, so on a busy machine many at once use up the
// file descriptors of the process.
func TestMain(m *testing.M) {
	processcluster.LimitParallelTests(2)
	processcluster.Main(m)
}

func TestBenchCommandReplaysFaultOnRealCluster(t *testing.T) {
	t.Parallel()
	w := loadTestWorkload(t, 3, mixedDemand, "2027-02-01T02:00:00Z,kill,west,1,0\n")
	runDirectory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	output, err := processcluster.RunCommand(t, "bench", w.Directory, "--dir", runDirectory, "--json", reportPath)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	content, err := os.ReadFile(reportPath)
	if err != nil {
		t.Fatal(err)
	}
	var report Report
	if err := json.Unmarshal(content, &report); err != nil {
		t.Fatal(err)
	}
	if report.RequestCount+report.FaultedRequestCount != 1100 || report.FaultedRequestCount == 0 || len(report.Days) != 2 ||
		report.WANBytes == nil || *report.WANBytes == 0 || report.StoredCopies < 2 || report.Check.OperationCount < 1155 {
		t.Errorf("unexpected report:\n%s", output)
	}
	_, logErr := os.Stat(filepath.Join(runDirectory, "west-1.log"))
	if _, dataErr := os.Stat(filepath.Join(runDirectory, "west-1")); logErr != nil || !os.IsNotExist(dataErr) {
		t.Errorf("expected a node's log to stay and its data to be deleted, got %v and %v", logErr, dataErr)
	}
}
