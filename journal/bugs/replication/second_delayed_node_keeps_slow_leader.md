# An unrelated delayed node kept a slow leader in its role

Status: fixed

**Found by** an independent check of slow nodes and links (a model).

**Symptom.** Of four regions, one without a replica and then the leader were delayed by 0.9 s each way. No request succeeded, although the other two voters were
healthy.

**Cause.** A node counted as the cause only with twice as many slow regions as its peer.

**Fix.** Heartbeats name the silent and slow peers of their sender. A leader [steps down](delayed_leader_never_steps_down.md#with-another-node-down) if it
is slow for voters that form a quorum and do not name each other, whatever the counts.

**Test.** `TestDelayedLeaderIsReplacedWhileOtherNodesAreDelayed` in `test/protocol`.

**Cost.** Reasoned: 8 bytes per such peer in each heartbeat.
