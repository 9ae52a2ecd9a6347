# A recovered Socket.IO client misses changes of its rooms

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** `socketsJoin` and `socketsLeave` moved a user while one of its sockets was disconnected. That socket recovered in its old room, and missed the new one's broadcasts. It does the same on Valkey.

**Cause.** The history of `sunkv-socket-io.mjs` had only broadcasts.

**Fix.** It also has those changes and `disconnectSockets`. A client does not recover if one has addressed it since its last event, including one that its server applied before noticing the disconnect.

**Cost.** Such a client connects as a new one, and the changes count against `maxLen`.

**Lead, from reading the code.** A server that has not yet read a change can recover a session with the new rooms for earlier broadcasts.

**Test.** `socket-io-start.mjs` in `TestApplicationLibrariesWorkBetweenRegions`, which fails without the fix.
