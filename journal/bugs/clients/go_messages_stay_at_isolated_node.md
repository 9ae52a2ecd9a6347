# The Go client's subscriptions and messages stay at an isolated node

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** 60 s after the second node of a region had lost its peer traffic, half of 16 subscribers received nothing, and half of 16 publishers reached nobody.

**Cause.** The client probed only the first reachable node of each region, and an isolated node answers `PING` and `PUBLISH`.

**Fix.** The client also probes the node of each subscription and of its publisher. A node that refuses a read which another node of its region serves gets no command until it serves one again, and does not speak for its region. A subscription leaves it at once, and a publisher after 12 s.

**Cost.** One more read per used node every 2 s, in regions of several nodes. A probe finds such a region isolated up to 1.8 s later, because it asks two nodes.

**Test.** `TestMessagesLeaveAnIsolatedNodeWithinItsRegion`.
