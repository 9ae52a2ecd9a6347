# The checks of `e26ef87d`

All ran on one machine with 32 cores, beside each other. The scripts are those that first showed each bug of `44e360f7` on real processes.

| Check | Result |
| --- | --- |
| 141 scripts, three times | 130 passed in each run, and 128 in all three. |
| Those that failed in all | Seven that use a library without the guide's recipe, [a reconnect's `WATCH`](bugs/clients/r32_reconnect_loses_watch.md), and [HAProxy's reload](bugs/clients/haproxy_reload_keeps_sessions_of_silent_node.md). |
| Those that failed in one | Celery without the guide's module, [a repair beside a small disk](bugs/disk-space/repair_beside_small_disk_stops_writes.md), and [slow syncs](bugs/replication/r18_slow_syncs_stop_writes.md), at 5.2 s. |
| [`EVALSHA` without cluster time](bugs/scripts/evalsha_ignores_missing_cluster_time.md) | Its setup no longer holds. With the longer outage, it passed 3 of 3 runs. |
| 19 cases of earlier releases' bugs | 18 passed. The return to a retained copy [reads more than its limit](fix-costs-44e360f7.md#returning-to-a-retained-copy). |
| 133 scripts of earlier releases' bugs, at `ca230db3` | 132 passed. The setup of the repeat with a token no longer holds. |
| 60,000 fresh simulator seeds | No wrong answer. The seeds 270117001069, 270118001411 and 270118010789 missed the bound of 5 s, and were [traced later](bugs/recovery/delayed_node_prolongs_reconciliation.md). |
| `sunkv demo` | No failed request, and no violation in 67,725 operations. |
| Data and a backup file of each of `0cdcc34`, `50749f6`, `3fe0432` and `44e360f7` | All keys were equal after the upgrade and after a restore: 20 shards on three nodes, with deleted keys and 3, 5, 5 and 6 data types. |

Client records were last checked by independent checks (models) at `49fccf11`, with 3.6 million operations, and at about `14d52295`, with 833,551. Neither had a lost write or a stale read.
