# SRANDMEMBER repeated its reply within a millisecond

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** Of 2,000 consecutive calls on 50 members, about 1,750 returned the previous member. Valkey did so 37 times.

**Cause.** The seed was the key's version and the time in milliseconds, also in a read, which needs no determinism.

**Fix.** A read takes a random seed, and a log entry its index. Entries that an earlier release logged keep their seed.

**Test.** `TestSRandMemberVariesWithinOneMillisecond`.

**Cost.** Data format 4, because `SPOP` shares the generator.
