# Record hashes

**Problem.** A [record sum](record-sums.md) finds damage only in a scan. Until then, which can be a week, a replica served a changed record, and writes derived other records from it.

## Layout

A record's header is a varint. No earlier format ends a varint with a zero byte, so that byte marks a record with a hash, and the low 32 bits of `HashRecord` follow it. That is 5 bytes per record: 1.5% of a message of 330 bytes.
A write has computed that hash for the sum already, and the lookup of the replaced record uses one hash for both. Transfers and backups carry no hashes, because their sums cover them.

| Option for existing records | Verdict |
| --- | --- |
| Rewrite them in the pass that establishes sums | That pass would write 2.4 TB per node, under the lock that applying takes. |
| **Add the hash when a record is written or copied** | Chosen. A record that stays on its replica unchanged has only the sum, as before. |

Reads now pay for the hash, so its function mattered. These are nanoseconds for a key of 40 bytes, in one run on a busy AMD EPYC.

| Value | Three XXH64 calls, as before | CRC-32C | Three XXH3 calls | **XXH3 of the key, seeded with that of the value** |
| --- | --- | --- | --- | --- |
| 16 bytes | 36 | 31 | 21 | 17 |
| 320 bytes | 74 | 57 | 43 | 34 |
| 4 KiB | 441 | 207 | 110 | 104 |

## A write that reads damage

| Option | Verdict |
| --- | --- |
| Stop applying | A check compares all members at one index, and a leader must apply its own quarantine. Neither would happen, so the repair would need a second path. |
| Treat the record as absent | If that replica is the last one, a damaged header would reset its whole collection. |
| **Apply the entry, and mark the state in the same batch** | Chosen. |

A marked replica serves nothing, also after a restart. Its writes end with an unknown outcome, so the router repeats them at the next leader, which has their results. Its blocked reads and cache subscriptions end,
and running reads start again, because they could see the batch. The mark adds 1 to the record sum, so every copy, delta and backup of that replica fails without further code.

## `--keep`

An operator can keep a damaged replica, whose record would then fail forever. Rewriting its hash would need a writer beside the apply path. The state instead stores the index of that decision,
and records up to it are not compared. A read uses that index only after a mismatch, which keeps it out of the replica's memory and the fast path.

## Costs

All were measured on a host with a load average over 100, in alternating runs. `BenchmarkVerifiedRead` reads records of 300 bytes without an engine, three times each.

| | Without a hash | With a hash |
| --- | --- | --- |
| One lookup | 45 to 53 ns | 79 to 85 ns |
| A scan of 50 records | 0.6 to 0.9 µs | 1.9 to 2.4 µs |
| That scan, while `DecodeRecord` returned each record by value | 1.4 to 1.5 µs | 2.9 to 3.1 µs |

These are the processor times of a leader's process per request, in four runs of `valkey-benchmark` against three nodes. No difference exceeds the noise.

| | Before | After |
| --- | --- | --- |
| `GET` in pipelines of 16 | 2.5, 2.2, 2.6 and 3.2 µs | 2.8, 2.3, 2.3 and 3.3 µs |
| `XREVRANGE` of 50 entries | 45, 32, 37 and 65 µs | 41, 30, 40 and 60 µs |
| `SET` in pipelines of 16 | 29, 27, 27 and 53 µs | 25, 31, 53 and 44 µs |

## Wrong guesses

- The first version recognized `--keep` by the kept replica in the settings. That is cleared at once if all replicas have the same damage, and the check then began new epochs forever.
- A scan that compared only the sum would have released a replica whose stored hash alone was changed, and the next read would have stopped it again. Scans compare each hash too.
