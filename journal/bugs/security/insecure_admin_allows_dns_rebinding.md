# With `--insecure`, the admin API allowed DNS rebinding

Status: fixed

**Found by** an independent check of security (a model).

**Symptom.** Requests with a foreign `Host` and the matching `Origin` downloaded and dropped a shard.

**Cause.** `Host` was checked only on a loopback listener.

**Fix.** Every listener without credentials checks it. An IP address, `localhost` and the node's own host names pass.

**Test.** `TestInsecureServerChecksTheHost`.

**Cost.** With `--insecure`, tools that reach a node under another DNS name must use its address or its advertised name.
