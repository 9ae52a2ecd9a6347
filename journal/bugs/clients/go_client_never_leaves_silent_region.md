# The Go client never left a silent region

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** With 8 silent nodes in its region, every command failed after 25 s while other regions served.

**Cause.** Each command tried every node of the region, at 3.5 s each, and a node was suspect for only 3 s. With many nodes, refused connections took as long
because of the backoff.

**Fix.** After a connection failure, a node gets no command until it answers a background `PING`. One timeout, or two failures of one request, put the whole
region in that state, and working nodes leave it after one round trip.

**Test.** `TestClientLeavesALargeRegionAndReturns`, with 60 nodes.

**Cost.** One more connection to each probed node. After one node's timeout, commands go to the next region for about one local round trip.
