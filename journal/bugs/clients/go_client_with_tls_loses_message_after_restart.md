# With TLS, the Go client lost a message after a node's restart

Status: fixed

**Found by** an independent check of clients (a model), on real processes.

**Symptom.** 11 s after a node's restart, an idle client's first `Publish` returned `ErrOutcomeUnknown`, and a blocking `XRead` from `$` returned `ErrUnavailable`. 50749f6 has this bug too.

**Cause.** go-redis checks an idle connection only if it implements `syscall.Conn`, which a TLS connection does not. These commands are never repeated.

**Fix.** The pool's TLS connections implement `syscall.Conn`. A connection is idle only after a reply, so the session tickets that follow the handshake have been read by then.

**Test.** `TestPoolReplacesAClosedTLSConnectionBeforeARequest`.

**Cost.** One system call per request, as without TLS. Reasoned: if a TLS proxy sends a key update on an idle connection, the next attempt on it times out. Nodes send none.
