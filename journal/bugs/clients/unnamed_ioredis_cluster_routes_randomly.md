# An ioredis Cluster without a library name keeps losing WATCH after a restart

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** 10 to 20 s after a planned restart, ioredis 5.7 ran 331 of 2,044 stale blocks. It ran 0 of 6,729 on Valkey, and 259 of 1,544 on the previous release.

**Cause.** ioredis sends `LIB-NAME` only from version 5.8, so [the table](../../client-contract.md) misses earlier ones, and they get the exact map. Inferred: once a node's connection has closed,
the client sends that node's commands to random nodes until a `MOVED` makes it fetch the map. Valkey sends one at once, but here every node serves every slot.

**Options.**

| Option | Verdict |
| --- | --- |
| `MOVED` for each foreign slot, or only for its `WATCH` | Not built. It fails the commands of standalone clients, which nothing distinguishes. |
| The constant map for every client without a name | Not built. It takes the exact map from all other such clients. |
| **The constant map for a connection named `ioredis-cluster(refresher)`** | Chosen: 0 of 8,132 stale blocks ran, with ioredis 5.7 and iovalkey. It is the one exception to the rule that only `LIB-NAME` selects a behavior. The library declares that fixed name itself, and it selects nothing but the map. |
| A second port in the exact map, which sends `MOVED` as Valkey does | Not built. It is the only rule for all clients, and changes every firewall. |

With `slotsRefreshInterval: 1000`, 0 of 1,030 stale blocks ran after the restart, against 165. Under every option, a reconnect still loses a `WATCH`.

**Test.** `TestClusterWithoutLibraryNameKeepsWatchAfterARestart`, which failed 3 of 3 runs without the fix.

Versions 5.8.0 and 5.8.1 send the name only after their ready check, so 2 of 966 `WATCH` commands were accepted under faults. The guide therefore requires 5.8.2.
