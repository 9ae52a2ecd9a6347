# A refused restore claimed to have reserved a live shard's name

Status: fixed

**Found by** an independent check as a user (a model).

**Symptom.** `restore FILE --shard r --as live` printed that it had reserved one name, which would refuse requests. The live shard kept serving, and the restore was then refused.

**Cause.** The catalog skips the names of existing shards, and the command printed the number of names that it had sent.

**Fix.** The node looks up each name after the reservation, and the command prints both counts. A count in the catalog's reply would need no lookup, but would change the reply of a log entry, and be wrong until `upgrade finalize`.

**Cost.** One read of the catalog per name, 256 at a time, in the restore of a file.

**Test.** `TestRefusedRestoreReportsOnlyTheNamesThatItHasReserved` failed before.
