# Cluster clients stayed at a node that no member could dial

Status: fixed

**Found by** a test of added nodes (a model), on real processes.

**Symptom.** A joining node could dial the members, but none could dial it. Six of eight ioredis `Cluster` clients moved to it, and failed all their commands for the rest of the run.
A member that returned on an empty disk and could not be dialed had the same effect.

**Cause.** The request to join arrived, and its reply did not. The members listed the node for 1.5 s, as in virtual time. The node never learned of the cluster, and its own `CLUSTER SLOTS`
gave it all slots. A client that fetched this map had no other node left to ask.

**Fix.** A node asks for admission only through a member that has replied to it. A node that has not joined refuses `CLUSTER SLOTS` and `CLUSTER NODES`. Its log and `sunkv status` name the peer address.

**Tests.** `TestNodeIsAdmittedOnlyOnceAMemberCanDialIt` and `TestUnjoinedNodeAnnouncesNoSlots` failed before the fix. `TestNodeJoinsAlthoughTheNearestMembersCannotDialIt` covers a partial firewall.

**Cost.** A join takes one more round trip. A cluster client whose nodes all await `sunkv init` gets its error when it fetches the map, instead of at its first command.
