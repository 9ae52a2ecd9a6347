# Counterparts that failed together were never declared lost

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** In three regions of two nodes, the three second nodes failed together. They stayed `live` or `suspect` and kept their slots, so half of all new
shards failed, and `node remove` never returned.

**Cause.** A node is lost once a majority of regions reports it silent. Only its neighbors reported it, and those in other regions had failed too.

**Fix.** A node also watches the neighbors of the suspects that directly precede it in the ring of its region. It starts after 2 to 4 s, and reports a silence
of 4 s.

**Test.** `TestCounterpartsThatFailTogetherAreDeclaredLost`, in three, four and six regions.

**Cost.** While a node is suspect, one node of its region has up to twice its heartbeat peers (reasoned). Nodes that fail together are lost up to 8 s later than
a single one.
