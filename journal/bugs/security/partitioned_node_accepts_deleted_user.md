# A deleted user read and wrote data behind a partition

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Two regions were cut off from the other four, where `ACL DELUSER` succeeded. A minute later that user could still log in there, and write to a shard with its quorum on that side.

**Cause.** A node used its last cluster state, whatever its age.

**Fix.** A node that hears at most half of the regions reads the cluster state from the catalog. After 30 s without either contact, it ends the subscriptions and waits of named users, and refuses their logins and commands with retryable errors.
A restarted node starts in that state, until most regions have answered its gossip or it has read the catalog. With seven regions or more, the catalog's quorum can be on the smaller side,
so a change is acknowledged only once half of the regions have it.

**Failed attempt.** A search for the catalog's leader is no proof of contact, because a leader that is cut off finds itself.
Nor is the health of the regions: two nodes of a large region that are cut off together suspect only their neighbors. A node now also needs its own exchanges with most regions.
A flag that each tick set let the commands that had waited in a long pause run first. Each command now compares the clock with the end of the trust.

**Rejected.** A lease from the catalog. It would stop all named users whenever the catalog has no quorum.

**Cost.** A shard with its quorum on the smaller side of a partition stops serving named users after 30 s. So do all shards once half of the regions and the catalog's quorum are down.
After a restart, logins of named users wait for about one round trip. With seven regions or more, a change takes one more round trip, and gets `UNKNOWN` while most regions are down.

**Test.** `TestPausedNodeDistrustsItsUsersBeforeItsNextTick`, `TestUsersExpireOnlyWithoutMostRegionsAndTheCatalog`, `TestNodeWithOutdatedUsersServesOnlyTheDefaultUser`, `TestNodeThatRestartsBehindAPartitionDistrustsItsUsers`,
`TestLoginWaitsForTheUsersOfARestartedNode`, `TestTwoNodesThatAreCutOffTogetherDistrustTheirUsers` and `TestChangeOfUsersNeedsHalfOfTheRegions`.
