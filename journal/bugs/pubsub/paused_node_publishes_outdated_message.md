# A paused node published an outdated message

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** The client's node was paused for 8 s. When it resumed, subscribers got message 58 after message 127, which another node had published.

**Cause.** The message had waited in the socket, and nodes ordered only their own messages.

**Fix.** The [publisher's epoch](../clients/go_client_reorders_published_messages.md) discards it. A client that changes its node without `CLIENT PUBLISHER` has no
order across nodes.

**Test.** See the linked entry.

**Cost.** None beyond that entry's.
