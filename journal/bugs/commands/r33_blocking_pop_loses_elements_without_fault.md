# Pops lose elements whose replies miss the deadline

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** Of 64 distant workers that each popped 3 MB at once, 32 to 41 got `UNKNOWN`, and their elements were gone. Pipelined pops, slow links and failovers had the same effect.

**Cause.** Admission counted only a write's payload. The router gave up at the deadline, the leader dropped a result that would be late or that the link's queue refused, and each repeated attempt sent the result again.

**Fix.** The router extends the deadline of a pop that may have been applied, while its client is connected. It limits a shard's pops in flight to 16 MiB of expected results. The leader keeps each pop's result until the
link takes it, and refuses that node's further pops meanwhile. A leader of the previous release ignores the new flag, and can still drop a result.

The costs: a pop can take as long as an outage, and delays the later replies of its connection. The first pipeline of over 16 pops to a shard takes one more round trip. Large pops delay their node's other writes to that shard.
The cases that remain are in [Messaging](../../../docs/reference/messaging.md#pops). A `ONCE` token per pop would close the second, but store every job again for 10 minutes.

**Test.** `TestPopIsResolvedBeyondItsDeadline`, `TestAppliedPopsReturnResultsThatExceedTheLink`, `TestPopsAreResolvedUnlessTheirLibraryResends`.
