# A record with a changed header was served as a missing key

Status: fixed

**Found by** an independent check of the core (a model).

**Symptom.** The first byte of a stored record changed to an odd value below 128. `GET` at that replica returned null, and `INCR` started from 0.

**Cause.** The record then decoded as a tombstone without a hash, as format 2 stored them among the live records. Neither the rule for wrong hashes nor that for missing ones covered it.

**Fix.** A tombstone among the records is damaged if it has a value. An incremental backup now also applies the rule for missing hashes, which has no test of its own.

**Test.** `TestReaderReturnsNoWrongResultForAChangedHeaderByte` tries every value of every byte of three headers, and failed before the fix.
