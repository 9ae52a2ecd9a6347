# A monotonic clock beyond the lease margin causes a stale read

Status: partly fixed

**Found by** the project's own analysis (a model).

**Symptom.** A lease holder that is cut off serves an old value after another leader has committed a write.

**Cause.** A grantor honors a node lease for 1.5 s on its clock, and the holder relies on it for 1.35 s on its own. The two overlap if the holder's clock runs at under 0.9 times the rate of the
grantor's. Rates of 0.95 to 1.05 stay above that. A clock that stands still during a migration is the extreme case.

**Why no fix exists.** Take a read that reaches the holder 0.1 s after its last renewal, by its own clocks. In one history that is true, and the holder answers without a message, which is the purpose of a lease.
In a second, its clocks have lost ten seconds, its links are cut, and the other voters have committed a write, as they must within 5 s. The holder has the same state, clock readings and messages in both,
so it gives the same answer. A fix must therefore give up local reads or failover.

| Alternative (none was built) | What remains |
| --- | --- |
| A wider margin | The same bug at a lower rate, and a slower failover or more heartbeats |
| Give up leases when heartbeats show a wrong rate | It covers a lasting error, but not one that begins after the last heartbeat. |
| Also compare the wall clock | The kernel derives both clocks from one source. A correction of the wall clock can arrive after the read. |
| Confirm each read with a quorum | No stale read, but every read takes a round trip between regions. |

A suspension that the kernel knows of is [already counted](../../clock-and-event-loop.md).

**Review** by an independent check (a model), from the code. `ReadState.Admit` reads the clock after the lease, so a pause that the clock counts is harmless, and the argument holds for a wrong rate.
But it assumes that the holder has no input besides its clocks and messages. A hypervisor can report a migration in the disruption marker of a VMClock device.

**Fix for that case.** With [`--vmclock-device`](../rollback/rollback_equals_restart.md#the-fix-for-machines-with-a-vmclock-device), a node exits at its first reading of the clock after such a report.
Advancing the clock instead would be unsafe, because the node would then end the leases that it has granted early. `TestDisruptedNodeServesNoRead` fails without the fix. No real migration was run,
and the documentation promises no report for a plain pause of the machine.

**Test.** `TestClockRateBeyondMarginCausesNoStaleRead` is expected to fail at a rate of 0.2. Its control at 0.95 serves no stale read.

**Workaround.** Stop a node before you suspend or migrate its machine.
