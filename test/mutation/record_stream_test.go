package mutation

func init() {
	const recordStream = "internal/replication/recordstream:"
	// docs/internals/record-streams.md explains these rules.
	mutations = append(mutations, []mutation{
		{"stream_gap", recordStream + "TestDownloadSurvivesLossDuplicationAndReordering", "expected the reader's", []patch{
			{"replication/recordstream/download.go", "case fragment.Offset > uint64(d.receivedOffset):", "case false:"},
		}},
		{"stream_second_reader", recordStream + "TestDownloadRefusesTheFragmentOfASecondReader", "error = EOF", []patch{
			{"replication/recordstream/download.go", "fragment.ReaderId != d.readerID", "false"},
		}},
		{"stream_consumed_change_list", recordStream + "TestReplicaSourceMatchesModel", "records = ", []patch{
			{"replication/recordstream/source.go", " || bytes.Compare(startKey, lastKey) < 0", ""},
		}},
	}...)
}
