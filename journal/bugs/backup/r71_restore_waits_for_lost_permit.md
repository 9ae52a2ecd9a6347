# A restore waited 30 s for a lost permit

Status: fixed

**Found by** the work on [a failed follower](restore_waits_for_failed_follower.md) (a model).

**Symptom.** In virtual time, the loss of the permits of 200 ms stretched a restore from 7 to 33 s. The shard refuses requests meanwhile.

**Cause.** A permit may wait long for its link, so only its timeout ended one that was lost while its node stayed live.

**Fix.** A node grants permits in order, so a reply shows that the earlier requests are lost, and they are sent again. After a second without a reply, an empty request gets one.

**Test.** `TestRestoreDoesNotWaitForLostPermits`.

**Other seeds.** With an outage of 5 s, 7 of 48 seeds took 21 to 23 s instead of 16 s, against the test's limit of 20 s. The 250 lost requests were sent again at once, and the permits then resumed at a seventh of their rate.
Probably that burst delayed a heartbeat, and the receiver took the idle link's rate for its capacity. Each reply now releases eight of them (`TestRestoreRepeatsLostPermitsWithoutABurst`). One of the 48 seeds still takes 22.6 s, which was not traced.
