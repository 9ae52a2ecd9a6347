# A new learner's backlog flooded its link

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 10 Mbit/s, a shard with 3.9 Mbit/s of writes got a learner. When its pass ended, the link was blocked for seconds: writes of another
shard got `UNKNOWN`, and its reader lost its lease.

**Cause.** Raft sent all entries since the snapshot at once, outside the bulk budget and the write window.

**Fix.** If `link_mbit_s` is set, a backlog of more than a write window is sent in appends of 32 KiB. All shards share one pacer per peer. It starts at half of
the capacity, grows while echoes are timely, and shrinks when one is 100 ms late. The other shard's writes now peak at 0.7 s against 0.3 s, and its reader keeps
its lease.

**Test.** `TestBacklogOfNewLearnerDoesNotFillTheLink` failed before the fix.

**Failed and rejected attempts.** A pacer that followed the heartbeats still gave writes of 2 s on real processes, because heartbeats do not wait in the
connection that has the backlog. The resync queue was rejected by calculation: its rounds use a third of this link, which is less than the writes.

**Cost.** Reasoned: a large backlog takes a few seconds longer, and more if `link_mbit_s` is far too low. Without that setting, nothing is paced.
