# Expired blocked reads filled their replica's limit

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model). No release had this bug.

**Symptom.** With 6,000 connections that repeated `XREAD BLOCK 1200`, over half of the replies were a second late, and other reads of the shard failed.

**Cause.** A replica [keeps an expired read for its renewal](blocked_read_misses_deleted_entry.md) for 2 s, and counted it against its 8,192 reads.

**Fix.** At that limit, a new read evicts the oldest one that has had its reply.

**Test.** `TestUnrenewedReadsDoNotFillTheReplica`.

**Cost.** An evicted read that is then renewed has a gap, in which it misses an entry that is added and deleted.
