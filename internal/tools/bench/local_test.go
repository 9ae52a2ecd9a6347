package bench

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// TestMain lowers the default of -parallel. The tests send at a fixed rate, so on a busy machine many at once use up the
// file descriptors of the process.
func TestMain(m *testing.M) {
	processcluster.LimitParallelTests(2)
	processcluster.Main(m)
}

func runBenchCommand(t *testing.T, arguments ...string) (Report, string) {
	t.Helper()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, err := processcluster.RunCommand(t, append([]string{"bench", "--json", reportPath}, arguments...)...)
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
	return report, output
}

func TestBenchCommandReplaysFaultOnRealCluster(t *testing.T) {
	t.Parallel()
	w := loadTestWorkload(t, 3, mixedDemand, "2027-02-01T02:00:00Z,kill,west,1,0\n")
	runDirectory := t.TempDir()
	report, output := runBenchCommand(t, w.Directory, "--dir", runDirectory)
	if report.RequestCount+report.FaultedRequestCount != 1100 || report.FaultedRequestCount == 0 || len(report.Days) != 2 ||
		report.WANBytes == nil || *report.WANBytes == 0 || report.StoredCopies < 2 || report.Check.OperationCount < 1155 {
		t.Errorf("unexpected report:\n%s", output)
	}
	_, logErr := os.Stat(filepath.Join(runDirectory, "west-1.log"))
	if _, dataErr := os.Stat(filepath.Join(runDirectory, "west-1")); logErr != nil || !os.IsNotExist(dataErr) {
		t.Errorf("expected a node's log to stay and its data to be deleted, got %v and %v", logErr, dataErr)
	}
}

func TestBenchCommandDrivesSecuredCluster(t *testing.T) {
	t.Parallel()
	w, directory := loadTestWorkload(t, 3, mixedDemand, ""), t.TempDir()
	if err := certs.Generate(directory, nil, 365*24*time.Hour); err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: w.Regions, CertsDirectory: directory})
	manifest, err := json.Marshal(devcluster.Manifest{Nodes: cluster.Nodes(), CertsDirectory: filepath.Join(directory, certs.NodeDirectory)})
	manifestPath := filepath.Join(directory, "cluster.json")
	if err := errors.Join(err, os.WriteFile(manifestPath, manifest, 0o600)); err != nil {
		t.Fatal(err)
	}
	report, output := runBenchCommand(t, w.Directory, "--cluster", manifestPath)
	if report.RequestCount != 1100 || report.Check.OperationCount < 1100 || report.ErrorCount > report.RequestCount/2 {
		t.Errorf("unexpected report:\n%s", output)
	}
	output, err = processcluster.RunCommand(t, "bench", "prepare", w.Directory, "--cluster", manifestPath, "--node", cluster.Nodes()[0].Name, "--step", "create", "--resume")
	if err != nil {
		t.Errorf("prepare one node's slots: %v\n%s", err, output)
	}
}
