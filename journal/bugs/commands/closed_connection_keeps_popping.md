# A closed or killed connection keeps popping

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** A connection with 40 pipelined `BLPOP` commands ran the remaining 39 after its close, during 13 s, and took elements that were pushed meanwhile.

**Cause.** Only a pop that had waited checked for a disconnect, and each pop restarted the deadline of the commands behind it.

**Fix.** Every pop checks its socket before the pipeline submits it, and again if it has waited in the router. A blocking pop that finds the socket closed ends the connection. Any other barrier does so once the socket is reset or killed.

The cost is one system call per pop. A client that closes only its sending side gets `UNAVAILABLE` for its pops, because the node cannot tell it from one that has gone.

**Test.** `TestClosedConnectionStartsNoFurtherPop`, `TestHalfClosedConnectionRunsAllCommandsButPops`, `TestQueuedPopOfDisconnectedCallerDoesNotStart`, `TestPopOfDisconnectedCallerIsNotRepeated`.
