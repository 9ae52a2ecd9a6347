# A closing connection was reset during the reply to a pop

Status: fixed

**Found by** an independent check of [revoked connections](../security/acl_change_loses_popped_elements.md) (a model), on real processes.

**Symptom.** A client read a reply of 1 MB at 2 Mbit/s, and sent a `PING` each second. After a revocation or a planned stop, it got a reset at 270 kB, and the elements were gone.

**Cause.** The node closed the socket 0.2 s after the kernel had accepted the reply. The kernel answered the next input with a reset, and discarded what it had not sent.

**Fix.** On Linux, a connection that has sent a pop or a block with `ONCE` discards its input until the client has acknowledged all replies.

**Cost.** A stalled client keeps such a connection for 30 s more. It can make a planned stop use the whole 5 s of its drain, after which the connection closes anyway.

**Test.** `TestInputDuringACloseResetsNoUnsentReplyToAPop` fails without the fix.
