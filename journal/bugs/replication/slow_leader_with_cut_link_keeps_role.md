# A slow leader with one cut link kept its role

Status: fixed

**Found by** an independent check of slow nodes and links (a model).

**Symptom.** An unrelated node was down. The leader was delayed by 0.9 s each way, and its link to one voter was cut. No write succeeded, although the other two
voters reached each other.

**Cause.** A slow leader [stepped down](delayed_leader_never_steps_down.md#with-another-node-down) only for a quorum of voters that it heard.

**Fix.** A voter that has been silent for 1.5 s counts too, if the voter that can take over hears it.

**Test.** `TestSlowLeaderIsReplacedWhileAnotherNodeIsDown` in `test/protocol`.

**Cost.** None known.
