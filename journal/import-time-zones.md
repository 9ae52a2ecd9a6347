# Time zones and unexpected input in imports

## Problem

`hint import` ignored a `timezone` column, so an event in Tokyo was announced 9 hours late. It also reported success for an event of last year,
for a misspelled shard name, and for the header `Reads/hour`, whose volume it dropped.

## Decisions

- The column applies only to times without an offset. A file of UTC timestamps with the user's zone beside them thus keeps its meaning.
- An empty zone, an abbreviation, and a time that a clock change skips or repeats are refused. Any guess could be wrong by hours, without a message.
- A row for a missing shard is imported and named. Refusing it would break the import of history before the first write.
- Names are looked up in the catalog after the import, 256 at a time, so a catalog without a quorum fails no import. Listing the catalog instead would make
  one `hint add` read millions of records. A file of 200,000 names took 10.4 s, against 8.3 s without the check (one run each, six nodes on four cores).

Of 73 variants of a hint file and 72 of a demand file, each gave the original's result, a refusal with its cause, the result of an intended change, or a result
that named the changed column or shard. For demand, only the command's output was compared, not the stored times.
