# Witnesses count colocated regions separately

Status: open

**Found by** the project's own analysis ([colocated-regions.md](../../colocated-regions.md)).

**Symptom.** While a location with half of the regions or more is down, a node that restarts elsewhere refuses requests, and its shards have no quorum. A recovery also needs empty nodes in those regions.

**Cause.** A node has one witness in each other region, so that location holds most of them.

**No data is lost.** The rules rest on the intersection of majorities, wherever their members are, and witnesses that have rebooted together confirm no boot. In one run on real processes, four zones of six regions were
restored from old copies while the only other node with their last writes was down. Their shards waited for it, and all 913 keys then had their acknowledged values.

**Why it is open.** One witness per location would leave a cluster of three locations with two, which tolerate fewer failures. It was not tried.

**Test.** `TestNodeRestartsWhileALocationWithMostRegionsIsDown` is expected to fail.

**Workaround.** Give all zones of a city one region. Until then, restart no node while such a location is down.
