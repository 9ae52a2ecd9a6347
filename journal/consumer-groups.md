# Consumer groups

## Problem

A group can have millions of pending entries, and each delivery changes them. Readers of the same stream's history should not pay for that.

## Layout

Only the last option was built.

| Option | Drawback |
| --- | --- |
| Groups in the stream's record | Each delivery rewrites all pending entries, and each read loads them |
| Records in the stream's collection | Scans of the newest page run to the end of that collection, and would meet them |
| Records in a second collection | One more range to delete with the key |

Each group, consumer and pending entry has a record, and an index lists the pending entries of each consumer. A delivery or an acknowledgment writes two records per entry, and two per command.
They are ordinary records, so copies, caches, backups and record sums need no rule for them. A group stores its lowest pending id, so that scans start after the tombstones of acknowledged entries.
A command collects its changes in memory and writes them last, so it fails at a limit without an effect.

[Blocking pops](blocking-pops.md) describes the wait of `XREADGROUP BLOCK`, and has the measurements.

## Comparison with Valkey 9

I had assumed that `lag` and `entries-read` treat a trim past a group's position alike. The differential test showed that only the next delivery corrects the count, so `lag` can exceed the stream's length until then. sunkv does the same.
