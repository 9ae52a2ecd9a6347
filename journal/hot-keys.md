# Reads of hot keys

## Problem

A holder compared only key hashes. With one client in Tokyo appending to a channel and incrementing a field, a reader in
Frankfurt took 219 ms for an old page, and for another field.

## Options

| Option | Verdict |
| --- | --- |
| Log finer hashes, one per field | Not built. It cannot express trims or ranges, and entries of 0cdcc34 lack them. |
| Apply pending entries to an overlay, and compare replies | Not built. It is exact, but any prefix may be the visible one, so a read would run once per pending entry: an estimated 2 ms for a page of 50 behind 100 entries. It would also run heavy writes on a read's goroutine. |
| Bound the effects from the payloads, and compare them with what the read observes | Chosen. It costs one read and a decoding of the payloads, and changes no format. |

## Design

Key hashes remain the first test, so a read without an overlapping entry takes its old path. Otherwise it runs on a snapshot
with the overlapping payloads (`kv.ConflictTester`), on the connection's goroutine or, if it was forwarded, on a worker. The query
for the commit index leaves first, so a failed attempt does not delay it. A plain `SET` or `DEL` makes the read wait without an attempt.

The reply must be the same after **any subsequence** of the payloads: the snapshot may include some, a retried write is skipped,
and an uncommitted one may be replaced. A write without a description conflicts with every read of its keys.

| Effect | Conflicts with |
| --- | --- |
| Append | A range that ends after the last id, unless it runs forward and `COUNT` is already reached |
| `MAXLEN` | A page that starts within the oldest (length + pending appends - `MAXLEN`) entries, which a scan of at most 1 MiB counts. With `~`, nothing while that excess is below 100. |
| `MINID`, `XDEL` | A page that covers those ids |
| Put or deletion of an element | Reads of its value; membership and counts only if it would appear or disappear |
| Expiry | A key or field that is due by the last pending timestamp. A later expiry conflicts only with `TTL` and `WATCH`. |
| Writes of another type | Everything, since the key can be emptied and created again |

Left conservative: ranks and ranges of a sorted set wait for any write to its members, `HGETALL` for any write to a field,
and `SCAN` and error replies for any overlapping entry.

## Results

Medians of 21 reads on real processes, alternately, on a busy machine:

| | 0cdcc34 | With the conflict test |
| --- | --- | --- |
| Old page | 218.8, 219.4, 220.9 ms | 1.2, 1.5, 1.4 ms |
| Other field | 219.6, 219.4, 220.5 ms | 0.8, 0.9, 0.9 ms |

`BenchmarkTryRead`, a `GET` without overlap, took 433, 467, 493, 515 and 457 ns at 65d8dee, and 457, 551, 540, 462 and 495 ns at 724cf4a,
alternately on an idle machine and without allocations. The new median is 6% higher, and within the old range.
`BenchmarkReadBefore` behind 1, 10 and 100 entries: `HGET` 4.6, 5.2 and 18 µs;
a page of 50 with `MAXLEN` 21, 22 and 71 µs.

The property test applies every subsequence of up to four random payloads (blocks, maintenance and legacy ones too) and
compares each admitted reply. Its second seed found that `XREAD` passed the stream's last id as its upper bound, and so ignored appends.
The simulator reads pages and fields on every node as soon as any replica applies an entry. All ten mutants `12_conflict_*` fail
their tests. Of six tried in the simulator, five failed within 16 seeds; `append` survived 60, since its reads start at the oldest entry.

## Blocked reads

A blocked `XREAD` ran again after a whole apply task, so it missed an entry that the same task deleted. Ending the task at each
overlapping entry would cost a hot channel its batching. The task now repeats the read after each such entry, once per
distinct payload. That needs no lease, and no wait for later entries: the read was empty at an earlier index during its call.

Nine sequences gave the same bytes on a cluster as on Valkey 9.1. Two guesses were wrong: Valkey does return `WRONGTYPE` once
another of the read's streams has an entry, and a blocked `+` returns only the last entry of a block. Both now match.
The difference that remains is between two requests of one blocked read. Closing it would need deleted entries to be kept.
