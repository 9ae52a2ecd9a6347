# A write that read a damaged record crashed its node at every start

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** One changed bit in a set's collection id made `SUNIONSTORE` panic. The entry was committed, so each restart repeated the panic. Other changes overflowed the stack, and lost records caused panics too.

**Cause.** Handlers trust their records, and the replica was marked only after the handler had returned.

**Fix.** Every call of a state machine on stored or cached records goes through `kv.CatchRecordPanic`. A runtime error is logged with its stack, and [starts a scan](panic_quarantines_all_replicas.md), after which the replica is rebuilt.
At a cache it counts as a miss. The trees of sorted sets and lists panic at a depth of 40, which ends every cycle. A record whose header cannot be decoded counts as damaged, and no longer stops the node.

**The catalog.** The first fix missed the catalog's state machine, which panicked with a plain error. An independent check of the operator's tools (a model) found that with one changed bit and a drop.
It now panics with the error that is caught. `TestMalformedCatalogRecordQuarantinesOnlyItsReplica` failed before.

**Rejected.** Ending every handler at its first damaged record. An operator may later keep that replica, which would then lack those writes.

**Test.** `TestPanicOnADamagedRecordQuarantinesOnlyItsReplica`, `TestRecordWithoutAValidHeaderQuarantinesOnlyItsReplica` and `TestCyclicTreePanicsRecoverably`.
`TestCommandsOnDamagedRecordsEndOrPanicRecoverably` changes or deletes random records. With `-damage-round-count 60000`, none of 1.2 million commands overflowed the stack or hung.
