# A shard recovery fenced its shard and then stalled in a rollback wait

Status: fixed

**Found by** a review of [the same fix for the catalog](../recovery/catalog_recovery_stalls_after_survivors_restart.md) (a model), and shown in virtual time.

**Symptom.** Two voters were lost, and two other nodes restarted. `shard recover` with three allowed regions, of which one was silent, fenced the shard and timed out without naming the cause.

**Cause.** The successor's third voter was the silent node. A restarted voter started no replica without its answer, so the successor had no quorum.

**Fix.** Before the fence, the recovery asks the selected voters for their waits. A node also reports a wait that only the new replica would start.
If the waits leave no quorum for 20 s, which is how long the load would have waited, the recovery refuses and names the `accept-loss` command. The rollback check is unchanged.

**Tests.** Both cases of `TestShardRecoveryFencesNothingDuringRollbackWait` fail without the fix. `TestShardRecoveryIgnoresRollbackWaitForFormerVoters` covers waits that must not refuse.

**Cost.** One more round trip to the new voters.

**A race that it exposed.** With that round trip, `TestRecoveryCanBeInterruptedAtAnyTime` interrupted a recovery whose creation of the successor was still in flight.
The next `recover` read the old record, and refused after its fence. It now starts again once, as a repeated command would. `shard recover` still asks to be run again.

**Limit.** A catalog recovery still considers only existing waits, because its own acceptance of replaced disks can end others.
