# `status` and the dashboard advised a recovery behind a partition

Status: fixed

**Found by** an independent check of the dashboard (a model), in a browser.

**Symptom.** With one cut link, a healthy shard got `shards_leaderless ... see sunkv recover`, and a third region's page did not name the link. An isolated region reported that the whole catalog had no quorum, and
advised a recovery, which there [loses writes](../recovery/unreachable_voters_outlive_recovery.md). With two cut links, a running region looked dead.

**Cause.** Each warning had its advice built in, from one node's report. Only the first region that answered was tried as a relay, and cuts between other regions were not shown.

**Fix.** `addPartitionWarnings` runs last, for both outputs. If any running nodes do not hear each other, or if the asked node reaches at most half of the regions, it names that first, and replaces the advice of
every warning that names a command that can lose writes. It matches the text, so it also covers new warnings, and those that a node of the previous release has summed. All regions that answer are tried as relays.

**Rejected.** Counting a voter as leaderless only while its quorum is silent hides one cut link, but not two, and says nothing about the other six warnings with such advice.

**Regression.** An independent check of the fix (a model) got `link_down` for 30 s after a node was replaced or lost, because no failure report names such an id. `TestLostOrReplacedNodeIsNoCutLink` covers its fix.

**Limit.** A minority of regions that is cut off from all others looks stopped. The advice then says that it is only for lost data directories. A restarted region can get `link_down` for the moment in which a relay hears it first, which is true then.

**Cost.** A cluster that has really lost half of its regions gets no advice from `status`, only the link to the manual in the table of warnings. A cut between two other regions is named after 4 to 6 s. Each node reads its failure reports every 2 s.

**Test.** `TestNoLossIsAdvisedBesideAPartition` asks every node. `TestRecoveryIsAdvisedIfMostRegionsMissTheVoters` keeps the advice where it is right.

**Changed test.** `checkRecoveryOfTwoLostDisks` expected the advice while one of three regions answered. It now forbids that, and expects the advice once new nodes ask to join. An independent check (a model) found that stricter.

**After a partition.** An independent check of the operator's tools (a model) still got the advice for about a second after an isolated node had returned, in 2 of 3 runs on real processes. That node knew no leader yet,
and the signs of the partition had ended. `shards_leaderless` now advises a recovery only while the reporting node finds at least two voters of its leaderless shards silent. `TestNoRecoveryIsAdvisedAfterAPartition` fails without that.
