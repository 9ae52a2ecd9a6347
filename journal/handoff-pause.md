# The write pause of a handoff

**Problem.** The first version paused writes for 1.01 s across 250 ms (`TestHandoffKeepsBothLeasesAndFailsNoWrite`:
writers in both regions every 20 ms, longest gap between replies over 20 handoffs). The limit is 1 s. I had counted three
round trips and measured four.

**Where they went.**

1. Raft waits for the target to acknowledge the last entry before it sends `MsgTimeoutNow`.
2. The vote.
3. The new leader's first append, which is a probe. I had missed that Raft sends nothing more until the probe is
   answered, so writes that arrive just after the election wait for it.
4. The commit of those writes, which needs the old leader because it keeps its lease.

**Changes.**

- From the start, the old leader reports the candidate that it voted for as the leader, and a candidate queues writes.
  Waiting writes then travel right behind the vote. By message count, this saves a fifth round trip.
- `MsgTimeoutNow` now follows the last entry without waiting, and names its index. A target that lacks that entry ignores
  it, and Raft's own message comes later. This removes 1.
- A new leader repeats its first append with the new entries, at most three times, since each repeat carries them all.
  This removes 3.

The last two were measured only together: 1.01 s to 0.52 s. By message count each gains one round trip.
