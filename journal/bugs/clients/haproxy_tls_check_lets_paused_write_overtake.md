# Behind HAProxy with TLS, a paused node's write overwrites a later one

Status: fixed

**Found by** an independent check of the shipped configurations (a model), on real processes.

**Symptom.** HAProxy closed the sessions of a paused node after 1.4 to 1.7 s. The client wrote through another node, and the first node then applied its waiting write.

**Cause.** A check's TLS handshake gets the lower of `timeout connect` and `inter`, which were 500 ms. A node refuses waiting writes only after a pause of 1.8 s.

**Fix.** Both are now 1 s, so the sessions end after at least 2.2 s. The cost is that HAProxy notices a failed or stopping node up to 0.5 s later.

**Test.** `TestHAProxyKeepsSessionsOfPausedSecuredNodeBeyondTheDeadline`.
