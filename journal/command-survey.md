# The command survey

No benchmark covered all command families, so `benchmarks/survey` was added. These are single short runs on a busy host, with stores in memory.
They locate gaps, and do not resolve small differences. A [repetition on idle cores](#on-idle-cores) showed that most of the first run's gaps came from the host.

## Commands

Cells are elapsed and CPU µs per request. These requests had the highest elapsed time relative to Kvrocks, which neither replicates nor syncs:

| Case | Valkey | Kvrocks | sunkv | Slowest read of another shard, ms | Template |
| --- | --- | --- | --- | --- | --- |
| go/small/list | 241 120 | 265 204 | 7949 5013 | 4.9 | LPOP @l |
| go/large/set | 151 90 | 272 202 | 6755 8013 | 0.9 | SREM @a n$i |
| go/small/list | 114 61 | 178 129 | 2872 1745 | 2.3 | RPUSH @l [ w$j ] |
| go/small/list | 314 120 | 294 214 | 4723 2541 | 6.3 | LTRIM @l 1 -1 |
| go/small/list | 149 65 | 156 98 | 2392 1596 | 1.7 | LPUSH @l w$i |
| go/small/sorted_set | 141 68 | 173 125 | 2620 1794 | 1.7 | ZINCRBY @z 7 m$r |
| go/small/hash | 155 87 | 245 174 | 3558 1865 | 5.0 | HSET @h f$r w$i |
| go/small/script | 396 207 | 366 219 | 5161 2905 | 5.5 | EVAL $get 1 @count |
| go/small/stream | 1327 103 | 242 180 | 3312 1757 | 2.4 | XADD @x MAXLEN $n 3-$i body text |
| go/small/set | 141 79 | 274 189 | 3727 2182 | 2.5 | SADD @a [ n$i-$j ] |
| go/small/hash | 104 47 | 216 122 | 2649 1694 | 7.5 | HDEL @h f$r |
| go/small/set | 191 97 | 315 229 | 3779 2259 | 1.2 | SREM @a n$i |
| go/large/string | 190 89 | 254 201 | 2898 1858 | 4.1 | STRLEN @value |
| go/small/sorted_set | 267 117 | 297 216 | 3347 1859 | 6.4 | ZADD @z [ $r n$i-$j ] |

These had the slowest concurrent reads, which include the delays of the host:

| Case | Valkey | Kvrocks | sunkv | Slowest read, ms | Template |
| --- | --- | --- | --- | --- | --- |
| ioredis/large/script | 85 31 | 109 39 | 148 66 | 16.6 | EVAL $get 1 @count |
| ioredis/large/string | 8810 1090 | 6001 3756 | 39553 37409 | 13.1 | SET @value $value |
| go/large/sorted_set | 7429 3670 | 17626 8374 | 33038 42020 | 11.9 | ZRANGE @z 0 -1 |
| ioredis/small/set | 75 32 | 149 57 | 177 82 | 11.3 | sorted: SDIFF @a @b |
| ioredis/small/list | 176 38 | 151 57 | 976 578 | 10.0 | RPUSH @l [ w$j ] |
| go/small/set | 196 70 | 119 65 | 774 343 | 9.5 | sorted: SMEMBERS @a |
| go/small/string | 684 176 | 472 161 | 4256 2011 | 9.4 | INCR @count |
| ioredis/large/string | 3729 1297 | 16404 6754 | 21312 20057 | 9.4 | MSET [ @s$r w$i ] |

`SINTERCARD` computed the whole intersection in spite of `LIMIT`, so `LIMIT 1` on two sets of 300,000 members got the work limit's error. It now checks the limit after each 64 members.

## Admin commands

With 3,000 shards and one of 100 MB, restoring that shard took 3.7 s, `backup` 1.6 s, `shard check` 1.3 s, and `shard drop` 0.5 s, as for a tiny shard. The other 21 took under 0.4 s.
Another shard's slowest read took 30 ms during the restore, 26 ms during the backup, and otherwise under 10 ms.

## What limits the writes of a leader

In one profile of pipelined SETs over 2,100 shards, the leader used 1.4 of its 3 cores. The event loop took 63% of that, or 0.87 cores, so it is [still the limit](led-writes.md).
Of all samples, processing changed replicas took 28%, finishing log writes 25%, and `RawNode.Step` 14%; these overlap. Handling the deferred acknowledgements alone took 11%.
The apply workers took 22%, a third of it in Pebble's memtable. No function took more than 6% by itself.

## On idle cores

One run on 8 cores that nothing else used, with 348 rows and no wrong reply. Cells are the median of sunkv's elapsed time over Kvrocks's, and over Valkey's, without scripts, blocks and `PUBLISH`.

| Client | Small reads | Large reads | Small writes | Large writes |
| --- | --- | --- | --- | --- |
| Go, one request in flight | 1.8, 2.1 | 1.4, 2.1 | 6.4, 8.4 | 6.0, 8.8 |
| ioredis, 16 in flight | 0.9, 1.2 | 0.9, 1.4 | 3.2, 5.6 | 3.3, 6.1 |

- **Queue commands have no gap of their own.** `LPOP` and `RPUSH` take 1.0 ms, as every small write does. That is a round of Raft with three syncs, which the peers do not make.
- **Large values mostly paid for first touches of memory**, which were 20% of a profile. `SET` of 400 to 500 KB now takes 1.2 to 3.5 times Kvrocks's time, and `GET` about the same as Kvrocks.
- **`SUNIONSTORE` of about 20,000 members takes 4.1 to 4.8 times Kvrocks's time, and `ZUNIONSTORE` 2.3 to 3.1.** Each member is a record with an entry in the change index, and each replica later deletes the replaced ones.
  The profile is flat: for `SUNIONSTORE`, computing, looking up and writing the members take a third each before the commit.
- **A Lua loop takes 5 times as long** as in the C interpreter. That was not changed.

## Changes

A stored set or sorted set no longer looks up the members of its new collection. A batch no longer sorts all its writes for a scan that overlaps none, which was about 3% of applying these commands.
CPU ms per request with both changes, in three alternating runs while the host was twice as slow:

| | Before | After |
| --- | --- | --- |
| `SUNIONSTORE` | 251, 183, 250 | 203, 213, 131 |
| `ZUNIONSTORE` | 451, 378, 361 | 399, 358, 380 |
