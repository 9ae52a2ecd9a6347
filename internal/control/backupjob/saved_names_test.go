package backupjob

import (
	"fmt"
	"testing"

	"sunkv/internal/control/backuprepository"
)

func TestUnlistedPartitionIsTakenFromEarlierBackup(t *testing.T) {
	repository, err := backuprepository.Open("file://"+t.TempDir(), backuprepository.Cipher{})
	if err != nil {
		t.Fatal(err)
	}
	// writeSummary fails the partitions whose key is empty.
	writeSummary := func(startMs int64, manifestKeys ...string) *backuprepository.Summary {
		summary := &backuprepository.Summary{Id: backuprepository.FormatID(startMs), ClusterId: 1}
		for _, key := range manifestKeys {
			partition := &backuprepository.Partition{ManifestKey: key}
			if key == "" {
				partition.Error = "no leader"
			}
			summary.Partitions = append(summary.Partitions, partition)
		}
		if err := repository.WriteSummary(t.Context(), summary); err != nil {
			t.Fatal(err)
		}
		return summary
	}
	expectKeys := func(newest *backuprepository.Summary, expected string, expectsError bool) {
		t.Helper()
		summaries, err := listCoveringSummaries(t.Context(), repository, newest)
		var keys []string
		for _, summary := range summaries {
			for _, partition := range summary.Partitions {
				if partition.ManifestKey != "" {
					keys = append(keys, partition.ManifestKey)
				}
			}
		}
		if fmt.Sprint(keys) != expected || err != nil != expectsError {
			t.Errorf("the manifests are %v with the error %v, expected %s and an error: %t", keys, err, expected, expectsError)
		}
	}
	writeSummary(2000, "b0", "b1", "")
	newest := writeSummary(3000, "c0", "", "")
	expectKeys(newest, "[c0 b1]", true)
	writeSummary(1000, "a0", "a1", "a2")
	expectKeys(newest, "[c0 b1 a2]", false)
}
