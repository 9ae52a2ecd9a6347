# Changed addresses never spread

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Three regions of two nodes stop cleanly, and all start at new addresses. `--join` names three running nodes in three regions, which are not the
voters of `}cluster`. After 90 s, 10 of 20 shards are unreadable. `status` gets a report from each -1 node, yet advises `node accept-loss` for them. `recover
--force` fails and changes nothing. With the voters of `}cluster` as join nodes (nine nodes), the same move was done in 6 s, but an operator is not told which
nodes those are.

**Cause.** `membership/bootstrap/join.go:136` (`serveJoin`) spreads a new address only by a write to `}cluster`, whose voters dial only each other's old
addresses. The join nodes know every new address and do not pass them on.

**Proposed fix, not checked.** Put the addresses that a node has seen in handshakes into the `JoinReply` (or gossip) as hints for `Network.AddNode`. The id in
the handshake keeps that safe.

**Test.** `test/knownbugs/testdata/changed_addresses_never_spread.py`, which is expected to fail. No fix has been attempted.
