# Witnesses count colocated regions separately

Status: open

**Found by** the project's own analysis ([colocated-regions.md](../../colocated-regions.md)).

**Symptom.** While a location with half of the regions or more is down, a node that restarts elsewhere refuses requests, and its shards have no quorum. A recovery also needs empty nodes in those regions.

**Cause.** A node has one witness in each other region, so that location holds most of them.

**No data is lost.** The rules rest on the intersection of majorities, wherever their members are, and witnesses that have rebooted together confirm no boot. In one run on real processes, four zones of six regions were
restored from old copies while the only other node with their last writes was down. Their shards waited for it, and all 913 keys then had their acknowledged values.

**Failed attempt** (`a03a808e`, reverted). The witnesses outside such a location counted several times, until they were a majority. A restart then worked in three and four locations, and a reboot in four.
But an independent check of that fix (a model) lost an acknowledged write with it, in 3 of 3 runs on real processes. Four colocated regions of seven recovered a shard, which needs a majority of the regions.
The other three then restarted behind a partition, verified each other's boots, and served the old shard. A boot learns of a fence only because its witnesses intersect every majority of the regions.

**Why it is open.** Any set of witnesses that works without that location, such as one per location, lacks that intersection. So the location could no longer recover a shard or the catalog by itself,
and recoveries and forced drops would need a majority of the locations too. That trades this outage for another, and was not built.

**Test.** `TestNodeRestartsWhileALocationWithMostRegionsIsDown` is expected to fail. `TestNoBootIsVerifiedWithoutAMajorityOfRegions` fails with the failed attempt.

**Workaround.** Give all zones of a city one region. Until then, restart no node while such a location is down.
