# Connections that stalled inside MULTI kept the buffer budget

Status: fixed

**Found by.** Independent checks of overload and of the commands (models).

**Symptom.** 400 connections sent `MULTI` and 1.5 MB of commands each, and then nothing. Other clients' large replies failed without end.

**Cause.** The stall timeout applied only while the read buffer was enlarged.

**Fix.** It also applies while a block and its watched keys exceed 16 KiB. A client that keeps sending is not stalled, and can still hold 4 MiB.

**Test.** `TestConnectionThatStallsInALargeBlockIsClosed`.

**Cost.** A client that is silent for 30 s within such a block loses its connection.
