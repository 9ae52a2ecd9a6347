# A stalled first write takes effect late if two nodes' cluster times differ

Status: open

**Found by** the developer of [the fix for closed sessions](write_of_closed_session_overtakes_after_partition.md) (a model), from the code. It has not been seen on real processes.

**Symptom.** A write whose connection a load balancer has closed overwrites its client's later write.

**Cause.** A leader measures the age of a node's first write, and of its first after a minute, against cluster time. A stall can then delay that write beyond the margin of 0.4 s, if the sender's cluster time is ahead by the excess.
The stall must also delay the connection's hello, or the sender's clock must have run ahead while it was idle.

**Failed attempt.** The leader refused each such write, and read the sender's clock in a round trip of its own. That passed the test below and 500 simulator seeds, but made plain writes fail without any fault, so it was not kept.
On links of 50 Mbit/s, the first write of 3 MB got `UNAVAILABLE` from each of four regions, where it otherwise succeeds in 1.2 to 1.3 s: its second transfer no longer fits the deadline.
After each idle minute, a small write from frankfurt to tokyo took 0.6 s instead of 0.33 s, and one of 1.5 MB from virginia 1.1 s instead of 0.75 s.

**Test.** The expected failure `TestFirstAttemptIsNotExecutedAfterItsDeadlineIfClusterTimesDiffer`.
