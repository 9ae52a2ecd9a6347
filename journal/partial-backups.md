# Backups and restores that are incomplete

**Problems.** A shard that a restore had not reached read as empty, and a write then blocked its restore. One unavailable shard failed a whole backup, and one damaged byte
a whole restore. A write after a drop recreated a restricted shard anywhere.

## Unreached names

| Option | Verdict |
| --- | --- |
| A cluster-wide flag that refuses every missing name | Restoring one shard would stop all sign-ups, and an interrupted restore would do so permanently. Not built. |
| Create every shard in the loading phase first | Half of the work of a restore of small shards would pass unprotected. Not built. |
| **Mark the catalog records, 1,000 names a request** | Chosen. It needs the names first, so the command reads only frame headers, and verifies each section just before its upload. |

The same record keeps a dropped shard's allowed regions. They also override those in a backup, which are older.

## Damage

Each section has its own checksums, so version 1 needed no change: after damage the reader looks for the next magic string. But a user's value can contain a backup, and
incompressible bytes are stored as they are, so that search can find a shard that never existed. A run of sections after damage therefore counts only if it reaches the trailer, if the trailer's
count matches, or if it is longer than a frame can be. Any other is named, and restored only with `--shard`.

The test flips every bit and truncates at every byte of a file with such a value. It found a case that I had dismissed: a file truncated exactly after the nested backup's own trailer.

A shard that could not be saved is a header and a failure frame, so a restore reserves its name. With `--overwrite`, such a file would have replaced the last backup that had the shard, so it gets another name.
