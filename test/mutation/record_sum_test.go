package mutation

// These also remove a second guard of the term epochs: a delta onto lost writes has a wrong record sum.
var (
	ignoreSumOfSpool = patch{"replication/staging/writer.go", "s.scanIfSumIsUnknown(t)", ""}
	ignoreSumOfCopy  = patch{"replication/staging/chunk_write.go", "case w.next.hasWrongSum():", "case false:"}
)

func init() {
	const checksum, lifecycle = "internal/replication/checksum:", "internal/control/lifecycle:"
	const writerTest, catchUpTest = "internal/storage:TestWritesKeepTheDifferenceBetweenRecordSumAndScan", checksum + "TestDamageIsNotCopiedWhileTheIntactVoterIsDown"
	const servedDamage, wrongResult = "damage was served", "expected the result"
	// journal/record-sums.md explains these rules.
	mutations = append(mutations, []mutation{
		{"sum_replaced_record", writerTest, "wrong record sum", []patch{{"storage/shard_writer.go", "hash - cached.hash", "hash"}}},
		{"hash_of_read", checksum + "TestReadOfADamagedRecordIsForwardedAndStartsTheRepair", servedDamage, []patch{
			{"storage/shard_reader.go", "r.recordDamage(ErrDamagedRecord); !r.toleratesDamage", "r.hasReadDamage = true; false"},
		}},
		{"hash_of_write", checksum + "TestWriteThatReadsADamagedRecordGetsTheResultOfAnIntactReplica", servedDamage, []patch{
			{"replication/replica/apply.go", "task.discardResults()", ""},
		}},
		{"sum_of_copy", catchUpTest, "0 copies were rejected", []patch{ignoreSumOfCopy}},
		{"sum_of_spool", catchUpTest, "0 copies were rejected", []patch{ignoreSumOfSpool}},
		{"sum_of_source", catchUpTest, servedDamage, []patch{{"replication/staging/verification.go", "s.reportMismatch(config)", ""}}},
		{"sum_damaged_leader", catchUpTest, servedDamage, []patch{{"replication/checksum/quarantine.go", "s.config.Host.SetDamaged(id, isDamaged)", ""}}},
		{"sum_before_majority", checksum + "TestIntactReplicaRepairsADamagedMajority", "replicas have the checksums", []patch{
			{"replication/checksum/verdict.go", "|| digest.ScannedSum != digest.RecordSum", ""},
		}},
		{"sum_promotion", checksum + "TestMoveGivesAWrongApplyNoSecondVote", "modified", []patch{
			{"replication/checksum/promotion.go", "return existing.isComplete &&", "return"},
			{"replication/checksum/promotion.go", "v.startComparison(added)", "s.config.Loop.Defer(onComplete)"},
			{"replication/checksum/schedule.go", "service.verifyCopiedReplica(status)", ""},
		}},
		{"sum_copied_vote", checksum + "TestCatchUpGivesAWrongApplyNoSecondVote", servedDamage, []patch{
			{"replication/checksum/verdict.go", "agrees(digest) && !digest.IsUnverified", "agrees(digest)"},
		}},
		{"sum_copied_reference", checksum + "TestCopiedEffectOfDamageIsNoReference", servedDamage, []patch{
			{"replication/checksum/verdict.go", "isTrusted := len", "isTrusted := true || len"},
		}},
		{"sum_overwritten_replica", checksum + "TestFullCatchUpArchivesAnIntactReplicaBeforeOverwritingIt", "has 0 archives", []patch{
			{"replication/staging/range_summary.go", "return len(missingHashes) > 0 ||", "return"},
		}},
		{"sum_archive_comparison", checksum + "TestArchiveConflictsWithALostRecordInTheLastRange", "expected an error", []patch{
			{"replication/staging/range_summary.go", "unchangedSum != s.UnchangedSum", "false"},
		}},
		{"sum_establishment", checksum + "TestEstablishmentGivesCopiedDamageNoSecondVote", "damage was accepted", []patch{
			{"replication/checksum/establishment.go", "c.comparison.hasIndependentVoters() ||", "true ||"},
		}},
		{"sum_uncompared_voter", checksum + "TestVotersWithOneSourceGetARecordSumOnlyWithKeepNode", wrongResult, []patch{
			{"replication/checksum/independence.go", " && !c.Config.HasUncomparedFormerVoter()", ""},
		}},
		{"sum_concurrent_writes", checksum + "TestRecordSumIsEstablishedUnderWrites", wrongResult, []patch{
			{"shard/record_sum.go", "s.RecordSum+*settings.SumBase", "*settings.SumBase"},
		}},
		{"sum_of_backup", lifecycle + "TestBackupOfADamagedReplicaFailsAndItsRetryReadsAnother", "damage was saved", []patch{
			{"control/backup/source_reader.go", "r.hasReadAll && r.state.HasRecordSum", "false && r.state.HasRecordSum"},
		}},
		{"sum_of_catalog", lifecycle + "TestVerifiedListingOmitsNoShard", servedDamage, []patch{
			{"control/backup/source_reader.go", "r.hasReadAll && r.state.HasRecordSum", "false && r.state.HasRecordSum"},
		}},
		{"sum_of_recovery", lifecycle + "TestRecoveryFindsDamageInARecordThatWasWrittenSince", "for node tokyo-1", []patch{
			{"control/backup/source_reader.go", "r.hasReadAll && r.state.HasRecordSum", "false && r.state.HasRecordSum"},
		}},
	}...)
}
