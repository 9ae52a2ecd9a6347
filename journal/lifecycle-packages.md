# Splitting the lifecycle package

**Problem.** `control/lifecycle` had grown from 3,613 to 6,165 lines. One `Service` and one `Operator` had every dependency and all state, so fork checks read the fields of the
notice log, and the notice log called fork checks. Nothing showed which code may delete data, or hold back a replica.

**Options.**

| Option | Result |
| --- | --- |
| Four packages: notices, backup, recovery, reconciliation | Not enough. Backup, recovery, reconciliation and drops all query what the nodes hold, and three of them send commands to leaders. |
| **Those four, `redundancy`, and the shared `operation`, `inventory` and `leadercommand`** | Chosen. Imports have no cycle, and the only calls upward are the three of `noticelog.Listener`. |
| One configuration type for all | Not built. It saves about 25 lines of wiring, but every package could still use everything. |

Each package declares the methods of the host and of membership that it calls. `lifecycle` keeps creation, restriction and drops, and connects the others.
The tests stay there, because each runs whole clusters through several packages.

**Proof.** `scripts/compare-fingerprints.sh` with 1,000 seeds found equal fingerprints, also for `TestRandomOperations`. The protobuf messages changed their package, but no field.

**A wrong guess.** The order of construction seemed irrelevant, but the first version differed in 73 of about 200 fingerprints. `peer.NewMethod` draws its first call id from the
node's random source, so another order changes every call's bytes.
