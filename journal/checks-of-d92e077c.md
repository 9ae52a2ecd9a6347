# The checks of `d92e077c`

These repeat a part of [the earlier checks](checks-of-e26ef87d.md).

| Check | Result |
| --- | --- |
| 141 scripts, once | 130 passed. Seven use a library without the guide's recipe. The others are [a reconnect's `WATCH`](bugs/clients/r32_reconnect_loses_watch.md), [HAProxy's reload](bugs/clients/haproxy_reload_keeps_sessions_of_silent_node.md), [slow syncs](bugs/replication/r18_slow_syncs_stop_writes.md) at 5.4 s, and the outdated setup of `EVALSHA`. |
| The script with a backup of many layers | It took 406 s instead of about 95 s, presumably because [each backup now reads its layers](bugs/backup/r41_complete_backup_cannot_be_restored.md). |
| 133 scripts of earlier releases' bugs | 132 passed. The setup of the repeat with a token no longer holds. |
| 100,000 fresh simulator seeds, from 270120000000 | No wrong answer. Seven missed the bound of 5 s, and were [traced later](bugs/recovery/delayed_node_prolongs_reconciliation.md#the-seeds-of-d92e077c). They end in 018695, 027862, 028584, 049512, 053913, 070006 and 098525. They took 5.3 to 9.7 s. |
| 20,000 seeds from 270119000000, at about `029b6199` | No wrong answer. 270119008974 recovered after 5.007 s, and at `d92e077c` after 5.99 s. |
| Client records of independent checks (models) | 4.8 million operations at `4dc9f346`, and 3.1 million from `16debd4a` to `a9ec90b6`. None had a stale read, or a lost or repeated write. [Their leads](unreproduced-leads.md) remain. |
