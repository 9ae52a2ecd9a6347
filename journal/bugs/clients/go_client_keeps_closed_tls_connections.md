# The Go client kept closed TLS connections

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After a burst of 100 writes and a planned restart of the nearest node, another region answered all commands for over 40 s. No release had this bug.

**Cause.** go-redis does not detect that an idle TLS connection is closed. Each trial of the node took one of them, failed, and kept the node suspect for another 3 s.

**Fix.** A connection's failure, other than a timeout, closes the node's idle connections.

**Test.** `TestConnectionFailureClosesIdleConnections`.

**Cost.** Healthy idle connections can be closed too. A [later fix](go_client_with_tls_loses_message_after_restart.md) covers the first attempt after a restart.
