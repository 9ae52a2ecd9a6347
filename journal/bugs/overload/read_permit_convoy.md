# Cached reads took seconds while most processors were idle

Status: fixed

**Found by** the mutex profile of a [prototype with several event loops](../../parallel-shards.md), at 480,000 requests a second.

**Symptom.** After a short peak, the median read took 2 s, and the node used 5 of its 16 cores. 345 goroutines waited for a read permit.
One of three runs of `ddc51136` with 960,000 reads a second had stalled too. That run has no profile, so the common cause is a guess.

**Cause.** A release passed its permit to the first waiter. Once more than 64 reads had blocked on some mutex, goroutines that waited for a processor held all permits.
Every later read then queued, and paid for two mutexes, a `select` on two shared channels and a goroutine switch. Such a convoy lasts while reads arrive.

**Fix.** A waiter takes its permit only once it runs. A new read may take any free permit but the last, so the order holds when reads from disk use them all. The first waiter detects a stalled disk, which replaces a goroutine.

**Cost.** None measured. `BenchmarkReadPermitsAfterAStall` on six cores takes 44 to 46 ns per permit instead of 1,195 to 1,808, in three runs each. A node that reads from disk was not timed again.

**Test.** `TestWaitersThatDoNotRunHoldNoPermit` fails without the fix, and `TestPipelinedReadsDoNotStarveAWaiter` without the reserved permit.
