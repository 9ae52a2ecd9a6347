package operations

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

const storedBackupPath = "testdata/v1.backup"

func formatStoredClusterPath(version int) string {
	return fmt.Sprintf("testdata/cluster-v%d.zip", version)
}

var (
	updatedVersion = flag.Int("update", 0, "write the data directories of this format `version`, which must be that of -binary; never again once it is released")
	fourRegions    = []string{"tokyo", "frankfurt", "virginia", "oregon"}
)

// writeStoredFormats kills the cluster, so that its stores have logs to replay. They also hold a retained copy, a
// pin, a restored shard, a dropped one, and a forecast with a hint.
func writeStoredFormats(t *testing.T) {
	directory := t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory, Regions: fourRegions})
	f.writeSample()
	f.expectOutput("Dropped", "shard", "drop", "resident", "--yes")
	f.expectOutput("Restored 1 of 1", "restore", storedBackupPath, "--shard", "resident")
	f.expectOutput("", "hint", "add", "acme", "--region", "oregon", "--start", "2200-01-01T09:00:00Z", "--end", "2200-01-01T17:00:00Z")
	f.expectOutput("", "shard", "pin", "acme", "--leader", "tokyo", "--readers", "virginia,frankfurt", "--wait")
	f.expectOutput("", "shard", "pin", "acme", "--leader", "oregon", "--readers", "tokyo,frankfurt", "--wait")
	// The replicas have applied different numbers of these entries when they are killed.
	for index := range 20 {
		f.runRedis("SET", fmt.Sprint("{unapplied}", index), "value")
	}
	f.KillAll()
	logs, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range append(logs, filepath.Join(directory, "cluster.json")) {
		if err := os.RemoveAll(path); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Create(formatStoredClusterPath(*updatedVersion))
	if err != nil {
		t.Fatal(err)
	}
	archive := zip.NewWriter(file)
	if err := errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
}

// waitForRecordSums requires the replicas of an earlier format to get their record sums, and to agree.
func (f *fixture) waitForRecordSums() {
	var status adminapi.Status
	testwait.Until(f.t, "every replica has its record sum", func() bool {
		status = adminapi.Status{}
		f.decodeOutput(&status, "status")
		return !slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool {
			return node.Report == nil || node.Report.Stats.Checksums.UnsummedCount > 0
		})
	})
	for _, node := range status.Nodes {
		if stats := node.Report.Stats; stats.Checksums.DifferenceCount > 0 || stats.Archives.Count+stats.StoppedReplicaCount > 0 {
			f.t.Errorf("node %s has the statistics %+v, expected no difference, archive or stopped replica", node.Name, stats)
		}
	}
	f.expectOutput(": "+string(adminapi.CheckEqual), "shard", "check", "acme")
}

func TestStoredFormats(t *testing.T) {
	t.Parallel()
	if *updatedVersion != 0 && !t.Run("update", writeStoredFormats) {
		return
	}
	for version := storage.MinFormatVersion; version < storage.FormatVersion; version++ {
		t.Run(fmt.Sprint("data directories of format ", version), func(t *testing.T) {
			archive, err := zip.OpenReader(formatStoredClusterPath(version))
			if err != nil {
				t.Fatal(err)
			}
			directory := t.TempDir()
			if err := errors.Join(os.CopyFS(directory, archive), archive.Close()); err != nil {
				t.Fatal(err)
			}
			f := startFixture(t, devcluster.Options{Directory: directory, Regions: fourRegions})
			f.checkSample()
			f.waitForRecordSums()
			if version > 2 {
				f.expectReply("value", "GET", "{unapplied}19")
				f.expectOutput(": "+string(adminapi.CheckEqual), "shard", "check", "unapplied")
			}
			f.expectOutput("leader oregon, readers frankfurt, tokyo", "shard", "show", "acme")
			f.expectOutput("2200-01-01T09:00:00Z to 2200-01-01T17:00:00Z", "hint", "list", "acme")
			f.expectOutput("1 were restored before", "restore", storedBackupPath, "--shard", "resident")
			f.expectOutput("", "shard", "pin", "acme", "--leader", "virginia", "--wait")
			f.expectReply("3", "XLEN", "{acme}stream")
		})
	}
	// The releases with data formats 3 and 4 wrote the other two, which also have the types that those added.
	for _, path := range []string{storedBackupPath, "testdata/data-v3.backup", "testdata/data-v4.backup"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions})
			f.expectOutput("Restored 3 of 3", "restore", path)
			f.checkSample()
			if path != storedBackupPath {
				f.expectReply("[member]", "SMEMBERS", "{acme}set")
				f.expectReply("[a b]", "ZRANGE", "{acme}sorted", 0, -1)
				f.expectReply("["+sampleExpiry+"]", "HPEXPIRETIME", "{acme}fields", "FIELDS", 1, "field")
			}
		})
	}
}
