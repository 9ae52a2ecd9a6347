# Lookups in a small hash or set are not charged

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** An endless loop of `HSET` with 3,500 pairs, on a hash of 64 fields, stopped its shard for 5 to 9 s.

**Cause.** Each field is searched linearly in a hash that is one record, and that counted as no work.

**Fix.** From version 6, each search costs two bytes of work per field of the hash. That is at most half the charge of a lookup in a large hash.

**Cost.** `SDIFF` against a set of 64 members reaches the work limit at 175,000 to 200,000 members, instead of over 300,000.

**Test.** `TestLookupsInAnInlineSetCountAsWork`.
