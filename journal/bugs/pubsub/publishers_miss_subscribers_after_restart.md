# Publishers reached no remote subscriber after a region's only node restarted

Status: fixed

**Found by.** The developer of publish and subscribe (a model), by reading the code.

**Symptom.** `PUBLISH` replied 0 until the other nodes had renewed their registrations.

**Cause.** A directory is in memory, and answered queries while it was empty.

**Fix.** A directory that has started marks its replies as incomplete. If a query finds no complete one, the directory polls all reachable nodes until each confirms that its registrations have arrived. The query waits, and gets `UNAVAILABLE` at its deadline.
Without a poll, a directory is complete after 30 s, once no node reports an unfinished transfer.

**Failed attempt.** The first version also polled after `init`, which delayed the first messages of a new cluster and failed three existing tests. A boot that took part in `init` has missed nothing, and is exempt.

**Test.** `TestPublisherInRestartedRegionReachesSubscribers`. On real processes, 80 of 80 messages arrived right after four restarts, against none before.

**Cost.** New peer messages. The first `PUBLISH` after such a restart waits for a few round trips, or for 1 s if a node is down. A node transfers about 3,000 subscriptions per round trip, so with 500,000 on a node 200 ms away, the region refuses `PUBLISH` for about 30 s (reasoned).

**Leads, from reading the code.** After a node was isolated or paused for over 10 s, its subscribers miss messages until all are registered again. A cut link, together with a failed slot owner behind it,
can leave subscriptions unregistered in that region.
