# Changed addresses never spread

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** All six nodes started at new addresses, and `--join` named no voter of the cluster shard. Half of the shards stayed unreadable.

**Cause.** A new address spread only by a write to the cluster shard, whose voters dialed only each other's old addresses.

**Fix.** Both sides of each request to join tell each other which members they have found at new addresses. The receiver dials those, trusts only the id in the
handshake, and passes them on. Any `--join` lists that connect all nodes now suffice.

**Test.** `TestAllAddressesChangeAtOnce`, with one join node and with a chain.

**Cost.** Until the catalog has the addresses, up to one handshake per pair of nodes every 5 s (reasoned; not run with more than six nodes). One new kind of
message.
