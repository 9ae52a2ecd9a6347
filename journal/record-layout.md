# Record layout of Redis types

## Problem

Strings, hashes, streams, expiry, `SCAN` and `WATCH` have to fit an ordered map in which a lookup costs 3 to 6 µs, deletions
stay as tombstones, and one log entry must not stall its node. A `GET` should be one lookup, and a `SET` one lookup and one
write. The layout is stored, so it was designed for all commands before any was written. `internal/command/record.go` lists it.

## Decisions

The alternatives were rejected on paper, not built.

**Keys sort by 4 bytes of their hash.** Clients parse the cursor of `SCAN` as a number. With keys in name order, the cursor would
be a key, or a handle to state on one node that a handoff or a cluster client loses. With hash order the cursor is the hash, and
works everywhere. It costs 4 incompressible bytes a record, and `MATCH prefix*` cannot seek (nor can it in Valkey).

**Elements live under a collection id.** `DEL`, `RENAME` and expiry then touch one record, and maintenance deletes 1,024 elements
per entry. The id comes from a counter record. The log index would have saved that lookup, but a restore into a new cluster
restarts the index, and a new hash would inherit an old one's fields.

**A small hash is one record** (64 fields, 2 KiB). A message with three fields costs 1 lookup and 1 write, not 5 and 5.

**One timer queue, with a cursor,** serves expiry, tokens and garbage. New timers are always due after the current stamp, so the
cursor only moves forward and no scan starts in tombstones. A stream stores its first id for the same reason. Token timers are
rounded up to a minute, and maintenance to 250 ms, because each entry of maintenance crosses regions.

**`WATCH` compares a version in the key's record.** The hard case is a missing key that is created and deleted again. A shard-wide
"last deletion" record would add a write to every `DEL` and abort unrelated blocks. A table of watches would add a lookup to every
`SET`. Instead, watching a missing key writes a placeholder with a version and an expiry. Only that `WATCH` pays.

**`ONCE` also stores failed conditions.** Otherwise: the first attempt is delayed, the second fails `REQUIRE`, the client reports a
conflict, the condition becomes true, and the first attempt applies.

**Floats use 64-bit software mantissas.** That matches Valkey's `long double` on x86-64 (`0.1 + 0.2` is `0.3`), on any processor.

## Measured

- Shards of 1,000 and 1,000,000 records have the same latencies ([first-release-results.md](first-release-results.md#commands)). The node allocated the same per command:
  `HGET` 307 and 310 bytes, `HSCAN` 3,758 and 3,770, `SCAN` 1,717 and 1,710, `XADD` 12,492 and 12,410.
- The comparison with Valkey 9.1 passed its first 30 seeds of 3,000 steps, which looked too good. Three planted bugs (a trim off
  by one, no placeholder for `WATCH`, `EXPIRE GT` reversed) were each caught within 4 seeds.
- The next 100 seeds found one real difference, in at least five of them. After `XDEL` of the newest entry, `XREAD ... +` returned
  the entry before it, and Valkey returns nothing. We now do the same. 400 seeds then passed.

## Left open

An exact `XTRIM MINID` scans every entry that it deletes, because the reply is their number. Ordinals in entries would avoid that,
but `XDEL` invalidates them. Tombstones of deleted fields slow `HGETALL` and `HSCAN` until they are collected.
