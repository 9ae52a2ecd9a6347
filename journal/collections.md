# Sets, sorted sets and expiring fields

## Problem

A port of a chat backend stopped at membership, presence and rankings. Ranks must not scan a million members, and neither
may the deletion of a key or the expiry of its fields.

## Order of a sorted set

Only the last option was built; the others were rejected by counting records.

| Option | Rank among 1,000,000 | Other costs |
| --- | --- | --- |
| One record per score and member | Scans up to 1,000,000 | Each score change leaves a tombstone that later ranges pass |
| Skip list with counts | About 5 scans | Also passes tombstones |
| B+ tree of records with counts | About 5 lookups | A change rewrites about 5 nodes of 500 bytes per path |

The root is in the key's record, so a set of up to 32 members is one record. Nodes are deleted when empty and never merged,
which bounds the height by the logarithm of all insertions. A command changes nodes in memory and writes them last, so it
fails at the work limit without an effect. A set is a hash with empty values.

The first charge was 256 bytes per changed member. It let `ZREMRANGEBYRANK` delete 100,000 members in 1.6 s, near the command
deadline. At 768 bytes the limit is about 70,000; 50,000 took 0.98 s. Loading 1,000 random members per command took 85 µs per
member, against 38 to 43 µs for a set; two thirds of a profile of it were the store's lookups and commits.

## Expiring fields

A timer per field would make `HLEN` wait for all due deletions, and `RENAME` move all timers. A hash instead has the same tree,
by expiry, and one timer. One entry expires any number of fields by advancing a watermark and subtracting a rank, and maintenance purges their records.
After 1,000,000 fields expired at once, `HLEN` took 12 ms. `HGETALL` of the one remaining field exceeded the work limit for 38 s,
until enough were purged. If no field remains, the key is deleted in constant time.

## Comparison with Valkey 9.1

The differential test found that a range bound may overflow although a score may not, and that an infinite score with weight 0 zeroes
the whole sum of an intersection. Both now match. Three results were not copied, since they are accidents of an encoding: a
negative `LIMIT` offset returned members of large sets, the sign of a zero score can survive, and some scores get needless digits
(-0.09876543210120001 for -0.0987654321012). 30 seeds of 5,000 steps then passed.

## Latency by size

Median latency at redis-py on loopback (`sunkv dev --no-latency`, a busy AMD EPYC on which `SET` took 6 to 8 ms):

| Command | 1,000 elements | 1,000,000 elements |
| --- | --- | --- |
| `SISMEMBER`, `HTTL`, `ZRANK`, `ZCOUNT` | 0.07 to 0.08 ms | 0.15 to 0.24 ms |
| `ZRANGE` of 10 at any rank; `SINTER` with a set of 10 | 0.21; 0.15 ms | 0.13; 0.30 ms |
| `ZINCRBY` | 6.3 ms | 7.0 ms |
| `DEL`; `HLEN` after all fields but one expire (one call each) | 13; 23 ms | 12; 12 ms |

`go test ./internal/redis/command -run Cost` checks the number of records that commands access, and `-bench MemoryByShardSize` measures their memory.
