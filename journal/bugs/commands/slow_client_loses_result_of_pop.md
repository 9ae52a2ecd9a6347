# A client that read under 0.35 Mbit/s lost the result of a pop

Status: fixed

**Found by** a review of [the same bug between nodes](slow_link_aborts_result_of_pop.md) (a model), and reproduced on real processes.

**Symptom.** A client read the result of a pop of 8.3 MB at 0.2 Mbit/s. The node closed the connection after 4.3 MB, and all elements were gone.

**Cause.** The node closed a connection once a write had blocked for 30 s. Linux wakes a writer only when a third of its send buffer is free, although it accepts data earlier.

**Fix.** A blocked write is retried every second, and the connection closes only after 30 such attempts without any progress. The same client now gets the whole result.

**Cost.** A client that reads very slowly keeps its share of the client buffers for longer. Each blocked connection makes one system call per second.

**Test.** `TestStallTimeoutBeginsWithTheLastProgress` fails without the fix. It also shows that a stalled connection still closes after 30 s.
