package backupjob

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/topology"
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

func TestRestoredShardsAreListedByOwnPartitions(t *testing.T) {
	const partitionCount = 16
	location := "file://" + t.TempDir()
	repository, err := backuprepository.Open(location, backuprepository.Cipher{})
	if err != nil {
		t.Fatal(err)
	}
	summary := &backuprepository.Summary{Id: backuprepository.FormatID(1000), Partitions: []*backuprepository.Partition{{ManifestKey: "manifest"}}}
	manifest := &backuprepository.Manifest{}
	for _, name := range []string{"a", "b", "c"} {
		manifest.Shards = append(manifest.Shards, &backuprepository.Shard{Header: &backupfile.Header{Name: []byte(name)}})
	}
	if err := errors.Join(repository.WriteMessage(t.Context(), "manifest", manifest), repository.WriteSummary(t.Context(), summary)); err != nil {
		t.Fatal(err)
	}
	for options, expected := range map[string]string{``: "[a b c]", `, "shard_names": ["b"]`: "[b]", `, "shard_names": ["b"], "as": "copy"`: "[]"} {
		job := &Job{Request: fmt.Appendf(nil, `{"kind": "restore", "destination": %q%s}`, location, options), Summary: &backuprepository.Summary{Id: summary.Id}}
		shards, err := listRestoredShards(t.Context(), &Ledger{Jobs: []*Job{job, {Request: []byte(`{"kind": "cancel-restore"}`)}}}, partitionCount)
		var names []string
		for partition, configs := range shards {
			for _, config := range configs {
				if name := string(config.Name); topology.FindEqualRange(topology.ComputeSlot(name), partitionCount) == partition {
					names = append(names, name)
				}
			}
		}
		if slices.Sort(names); fmt.Sprint(names) != expected || err != nil {
			t.Errorf("with the options %q, the names in their own partitions are %v with the error %v, expected %s", options, names, err, expected)
		}
	}
}

func TestRestoresAfterNewestBackupAreListed(t *testing.T) {
	restore := []byte(`{"kind": "restore"}`)
	ledger := &Ledger{Jobs: []*Job{{Request: restore, StartMs: 1000}, {Request: []byte(`{"kind": "backup"}`), StartMs: 2000}, {Request: restore, StartMs: 3000}}}
	if jobs := listLaterRestores(ledger, []*savedBackup{{summary: &backuprepository.Summary{StartMs: 2000}}}); len(jobs) != 1 || jobs[0].StartMs != 3000 {
		t.Errorf("the restores after a backup at 2000 ms are %v, expected the one at 3000 ms", jobs)
	}
	if jobs := listLaterRestores(ledger, nil); len(jobs) != 2 {
		t.Errorf("the restores without a backup are %v, expected both", jobs)
	}
}

func TestLedgerRecordsOnlyEvictedRestoresUnderSavedNames(t *testing.T) {
	for request, expectedMs := range map[string]int64{
		`{"kind": "restore", "shard_names": ["a"]}`: 3000, `{"kind": "restore", "shard_names": ["a"], "as": "copy"}`: 0, `{"kind": "check"}`: 0, `{"kind": "backup"}`: 0,
	} {
		// addJob keeps maxEndedJobCount jobs beside the new one, so it evicts the first three.
		ledger := &Ledger{}
		for index := range int64(maxEndedJobCount + 4) {
			nowMs := 1000 * (index + 1)
			ledger.addJob(&Job{Request: []byte(request), Summary: &backuprepository.Summary{}}, nowMs).end(nowMs+500, nil)
		}
		if ledger.EvictedRestoreStartMs != expectedMs {
			t.Errorf("EvictedRestoreStartMs = %d after jobs with the request %s, expected %d", ledger.EvictedRestoreStartMs, request, expectedMs)
		}
	}
}

func TestLedgerKeepsRestoreOfAllShardsUntilABackupIsComplete(t *testing.T) {
	ledger, nowMs := &Ledger{}, int64(0)
	runJob := func(request string) *Job {
		nowMs += 1000
		job := ledger.addJob(&Job{Request: []byte(request), Summary: &backuprepository.Summary{}}, nowMs)
		job.end(nowMs, nil)
		return job
	}
	const partialRestore = `{"kind": "restore", "shard_names": ["a"]}`
	restore := runJob(`{"kind": "restore"}`)
	runJob(`{"kind": "backup"}`)
	for range 2 * maxEndedJobCount {
		runJob(partialRestore)
	}
	if !slices.Contains(ledger.Jobs, restore) || len(ledger.Jobs) != maxEndedJobCount+3 {
		t.Fatalf("the jobs are %v, expected the restore of all shards, the incomplete backup and %d others", ledger.Jobs, maxEndedJobCount+1)
	}
	ledger.LastCompleteStartMs = nowMs
	if runJob(partialRestore); slices.Contains(ledger.Jobs, restore) {
		t.Error("the restore of all shards remains after a complete backup")
	}
}
