package mutation

func init() {
	const stepFile, replayFile = "replication/replica/fast_path.go", "replication/replica/fast_path_replay.go"
	const majorityTest = "TestFastPathCommitsOnlyWithAMajorityOfVoters"
	// journal/loop-time-per-write.md explains these rules.
	mutations = append(mutations, []mutation{
		{"fast_majority", majorityTest, "and the Raft library has", []patch{{stepFile, "(len(storedIndexes)-1)/2", "len(storedIndexes)-1"}}},
		{"fast_learners", majorityTest, lostWrite, []patch{{replayFile, "!progress.IsLearner", "true"}}},
		{"fast_sync", "TestFastPathAcknowledgesOnlyDurableEntries", lostWrite, []patch{
			{stepFile, "\t\tr.queueLogWrite(write)\n", "\t\tif r.leadership == nil {\nr.sendFastMessages(write)\n}\n\t\tr.queueLogWrite(write)\n"},
		}},
		{"fast_probe", "TestFastPathRepairsALostLastAppend", outage, []patch{{stepFile, "r.sendEmptyAppends(peer)", ""}}},
		{"fast_inflight", "TestFastPathBoundsTheEntriesInFlight", needlessWork, []patch{{stepFile, " || l.lastIndex-f.stepped >= maxFastInflightCount", ""}}},
	}...)
}
