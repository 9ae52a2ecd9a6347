# The guide's Socket.IO adapter recovers a client across trimmed broadcasts

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** A client was `recovered` without a broadcast, at a server that had been cut off during 12,000 later ones.

**Cause.** The stream was trimmed past that server's reader, whose history then had a gap.

**Fix.** A recovery also requires that the client's offset is still in the stream. That server's connected clients still miss the trimmed broadcasts, as with the library alone.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/socket-io-start.mjs`.
