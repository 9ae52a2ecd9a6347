# ioredis repeated a write after a later one

Status: fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** While a shard had no leader, two `SET`s of an ioredis `Cluster` both got `OK`, and the earlier one remained.

**Cause.** A command that is alone on its connection got `TRYAGAIN`. ioredis repeats it 100 ms later, and sends other commands meanwhile.

**Fix.** A connection that names ioredis in `CLIENT SETINFO` gets `UNAVAILABLE` instead. One with `disableClientInfo` cannot be recognized.

**Test.** `TestIoredisGetsNoTryAgain`.

**Cost.** An application with an ioredis `Cluster` sees these errors, and must retry by itself.
