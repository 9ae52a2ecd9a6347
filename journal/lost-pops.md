# Elements that pops lose under faults

**Question.** A check of client records counted 175 elements that pops with an unknown outcome had lost. Do the [documented cases](../docs/reference/messaging.md#pops) explain them, or is there a bug?

**Method.** Those records no longer exist, so the same checker ran again on `ddc51136`, with real processes and emulated links. It had 40 queues with three producers and six blocked consumers each,
of `BLPOP`, `BLMPOP`, `BZPOPMIN`, `BLMOVE` and `XREADGROUP`, and shards moved every few seconds. An addition matched each lost element to a pop of its own, which had to end after the push began, and
to begin before any later element was delivered. It classified each pop with an unknown outcome by its error and by the faults of its node.

| Run | Faults | Delivered | Lost | Matched to a pop in flight at a killed node | `UNKNOWN` replies to pops |
| --- | --- | --- | --- | --- | --- |
| 6 regions, 180 s | 37, of which 10 killed nodes | 28,208 | 100 | 100 | 0 |
| 3 regions of 2 nodes, 240 s, with stalled and reset peer connections | 80, of which 23 killed nodes | 26,812 | 136 | 136 | 0 |
| 6 regions, 240 s, with stalled and reset peer connections | 55, with 11 planned stops and no kill | 32,576 | 0 | | 0 |

The other faults were pauses, partitions, slow links and wrong clocks.

**Result.** All 236 losses are the first documented case: the client's node fails while the pop is in flight. No pop timed out or got `UNKNOWN`, and nothing was lost without a kill.
No element of `BLMOVE` or of a consumer group was lost, and none was delivered twice. Nothing was changed: the reply to a closed connection has no receiver, and a new connection cannot name its pop without `ONCE`.

**Two false leads.** Seven of the first run's losses seemed to be on idle connections. They were in flight at the second kill of a disk rollback, which the classification had missed.
Ten null replies came although an element was present. Each was from a node during its planned stop, which the manual allows, and which the checker recognizes only if the reply is early.

**Not covered.** Non-blocking pops, large replies and libraries that resend.
