# Witnesses counted colocated regions separately

Status: fixed

**Found by** the project's own analysis ([colocated-regions.md](../../colocated-regions.md)).

**Symptom.** While a location with half of the regions or more was down, a node that restarted elsewhere refused requests, and its shards had no quorum.

**Cause.** A node has one witness in each other region, so that location held most of them.

**No data was lost.** The rules rest on the intersection of majorities, wherever their members are, and witnesses that have rebooted together confirm no boot. In one run on real processes, four zones of six regions were
restored from old copies while the only other node with their last writes was down. Their shards waited for it, and all 913 keys then had their acknowledged values.

**Fix.** `weighAgainstLocation` lists the witnesses outside such a location several times, until they are a majority. Weights keep the intersection of majorities, and the stored sets already allowed them.
The new set replaces the old one by the ordinary change of witnesses, so no format or message changes.

**Rejected.** One witness per location gives the same quorums, but the failure of that one zone would count as the failure of its whole location.

**Cost.** In three locations with one node per region, the rest is a single node, and gets half of the weight. As in three plain regions, a process can then restart while either other location is down, and a rebooted machine needs both.
It used to need only the large one. No choice avoids that, because two disjoint sets cannot both be majorities. A recovery still counts regions, and so needs empty nodes in those of a lost location.

**Test.** `TestNodeRestartsWhileALocationWithMostRegionsIsDown`. Its three cases fail without the fix.
