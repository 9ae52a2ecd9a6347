# Keeping ONCE tokens through a drop

## Problem

A drop erased a shard's tokens, so [a resent block was applied again](bugs/commands/r40_once_token_ends_with_retention_or_drop.md) in the name's next shard. `ONCE` promises the stored reply, which can hold values that
the drop must erase. The rule is therefore weaker: keep a hash of each token, and answer its repeat with an error. The name's first write must still take under 5 s, with 600,000 tokens on links of 10 Mbit/s.

The tables show single runs in virtual time, with six regions and such links. They omit the processor time of scanning the tokens.

## Failed: the hashes in the name's record

A prototype put an 8-byte hash of each token into the name's catalog record, and the next shard inherited them in its first configuration.

| Tokens | Writes per second of a Go client | Drop | First write afterwards | Repeat of the oldest token |
| --- | --- | --- | --- | --- |
| 1 | | 1.2 s | 0.4 s | Refused |
| 10,000 | 17 | 1.6 s | 0.9 s | Refused |
| 60,000 | 100 | 2.7 s | 4.5 s, after one error | Refused |
| 600,000 | 1,000 | Timed out | None within 60 s | |

In the last case the shard was dropped, but its record never committed, so the name stayed unavailable.

A second prototype kept only the newest 1,024 tokens. The drop and the first write then took 1.2 s and 0.5 s, but a repeat after 2,000 other writes was applied again. Each record also kept 8 KiB for ever.
After 1,000 such drops in one catalog shard, the listing of shards, which backups need, failed in all five regions that tried it. Without the hashes it took 0.3 s.

## Not built: the next shard loads the hashes

600,000 hashes are 4.8 MB, or 3.8 s of one link before any round trip. Every write of the Go client has a token, so all would wait for that load, and a busier shard would wait longer.

## Chosen: a store in the catalog shard, which is queried

- **Store.** The name's catalog shard keeps the hashes under keys of their own, which listings skip. A scan of up to 65,536 tokens yields one sorted run, in pages of 512 hashes. A lookup costs one seek per run.
  One record per hash would leave 512 times as many tombstones in the catalog. The keys start with the expiry, so the catalog's maintenance deletes from the front.
- **Before the drop.** The leader sends the hashes while the shard serves, with the passes of a replacement's token copy. The drop's entry records how far it got, so any replica sends only the rest.
- **After the drop.** Only a shard that had tokens leaves an expiry in the name's record. A later shard inherits it, also through a drop, a restore, a replacement and a recovery. Until then, a router looks up
  the tokens of its unsent writes, up to 256 in one read. Nothing is transferred to the new shard.

| Tokens | Drop | First write afterwards | A later write | Longest pause of a running writer | Slowest creation of another shard |
| --- | --- | --- | --- | --- | --- |
| 0 | 1.3 s | 0.43 s | 73 ms | 0.94 s | 0.60 s |
| 1 | 1.4 s | 0.50 s | 144 ms | 0.94 s | 0.60 s |
| 10,000 | 1.7 s | 0.50 s | 144 ms | 0.86 s | 0.60 s |
| 60,000 | 2.8 s | 0.51 s | 144 ms | 0.94 s | 0.66 s |
| 600,000 | 14.8 s | 0.50 s | 143 ms | 0.94 s | 0.73 s |

The last two columns are from a second drop under load. The oldest token was refused in each case. After the expiry, a write took 73 ms again.
On real processes, with six nodes on two cores and links of 100 Mbit/s, one drop of 600,000 tokens took 16.8 s, and one of a few took 3.5 s. The slowest write of a running Go client took 1.5 s in both.

**Cost.** For 10.5 minutes, a block with a token pays a read of the catalog, here 70 ms because its region had no lease there, and is refused while that catalog shard has no quorum.
Among 600,000 hashes of 64 bits, a new token is refused with a probability of 3 in 10¹⁴, and with an error.

## What remains

- A forced drop has no quorum from which to read the tokens. A surviving replica could supply most of them, which was not built.
- A recovery of the catalog, or an accepted loss in it, can lose the hashes or their expiry.
- The expiry is in cluster time, so a step forward shortens it. A shard's own tokens use elapsed time.
- A block whose first attempt never reached the dropped shard has no token there, and is applied to the new one. So is a block that the dropped shard had refused with `NOSCRIPT`.
- The last pass scans all tokens of the shard, and the name waits for that.
- If a second drop is abandoned within the 10.5 minutes, a repeat of the live shard's own block can get the error instead of its stored reply.

## Other features

`token_hashes_test.go` covers kills of the leader and of the catalog's leader, power losses, a restriction, a restore, a replacement, a recovery, a slow link and cluster version 6. The simulator has no drops.
Hashes leave the allowed regions, as the shard's name does. One write of the catalog has at most 128 KiB, and a copy holds at most 512 KiB in memory. The lookup follows the permission checks of the block.
Backups list names, and so omit the hashes.
