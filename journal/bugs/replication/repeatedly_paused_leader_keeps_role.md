# A leader that was paused again and again kept its role

Status: fixed

- **Found by** an independent check of slow nodes (a model).
- **Symptom.** The leader's process was stopped for 0.9 s at a time, and ran for 30 ms in between. No write succeeded, and no election began.
- **Cause.** Routers avoid a node after 600 ms of silence, but its node leases last 1.5 s, and each resumption renewed them.
- **Fix.** A node that is paused again within 500 ms asks for no renewal until it has run for that long, unless the peer was just paused too. This shares the
  [rule for delayed nodes](delayed_leader_never_steps_down.md).
- **Test.** `TestRepeatedlyPausedLeaderIsReplaced` and `TestLeaderStaysIfAllNodesAreSlow` in `test/protocol`. On real processes, writes resumed after about 3 s.
- **Cost** (reasoned). Two pauses of about 0.8 s or more in quick succession now cause a failover, even if no third follows.
- **With another node down**, the leader [steps down](delayed_leader_never_steps_down.md#with-another-node-down) after its third pause.
