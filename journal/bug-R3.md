# R3: unnamed nodes served writes whose loss was accepted
Status: partly fixed

**Found by** the project's own analysis ([term-epochs.md](term-epochs.md)).

**Symptom.** Lost entries had moved two voters to other nodes, which were silent too. After `node accept-loss` of the leader alone, they returned and served the lost writes as a second group.
Also, a returning node's replicas with lost writes were deleted without an archive.

**Cause.** A node gave up its id for a waiver only if the operator had named it, or if the issuer was still a voter in one of its configurations, which the lost entries had changed.
And nothing made a waiver arrive before the node's boot was verified.

**Fix.**

- Every node that has seen a write which the issuer lacks takes a new id, named or not, unless the issuer still waits for it.
- The reply to a check carries the waivers that the booting node lacks, as it does the fence sequence.
- An orphan of an earlier term epoch than its shard's is archived when it is released. `sunkv backup --archive` reads it.

**Failed attempt.** At first the new id answered checks for the old one with the waived position, so the issuer gave up its own id, and the shard lost its quorum. That position is now discarded with the id.
A removed node also archived every shard after a loss was accepted without any rollback, and so never exited, as an independent check (a model) showed.
A node that keeps its id after the waivers now archives nothing (`TestRemovedNodeArchivesNothingIfNoWriteWasLost`).

**Rejected.** Refusing the command until all silent nodes are named would force the operator to give up nodes that will return, and has no other effect any more.

**Open.** A quorum that keeps running behind a partition gets no waiver, and cannot tell that partition from any other. The same holds for nodes that never heard the issuer, so name all silent nodes.
The archive lacks entries that the orphan had not applied, and a diverged learner is removed without one.

**Tests.** `TestUnnamedNodesFormNoSecondGroup` and `TestOrphanWithLostWritesIsArchived`. `TestPartitionedNodesFormNoSecondGroup` shows the open part.

**Cost** (reasoned). Unnamed silent nodes that heard the lost writes rebuild their replicas, as named ones did. Archives take disk space until `shard delete-archive`.

**Not traced.** In simulator seed 1900009017 at `3dcec1c`, a node is emptied and then rolled back, and the operator accepts the loss of its former directory. An intact node that was down, and was not named,
takes a new id when it returns. The simulator reports that as a failure and ends the run. Whether the rule or the check is wrong is unknown.
