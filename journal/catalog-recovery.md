# Recovering the catalog in place

**Problem.** Two lost machines can hold two voters of a system shard. Nothing could then be created, joined or repaired, and the only way out was a
salvage into a new cluster, which for 600 TB is no way out.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Five voters for system shards | It moves the limit to three machines, and needs five regions and a second shape of configuration. |
| Force a new configuration on the survivor, or `shard recover` it as it is | The survivor can lag. A missing creation makes a name read as empty while its data exists, and a missing drop brings a shard back. |
| Rebuild from the nodes alone | It loses reservations, and the names of shards whose voters are all gone, which must refuse. |
| **A new shard id, with the newest copy corrected by what all nodes hold** | Chosen. It also works when no copy is left. |

## What made it hard

- **No agreement is possible.** The lost voters may have committed later cluster states and notices, and may return with them. Both counters jump by 2^48,
  so the existing rule "the higher version wins" settles it. 16 random bits below order two concurrent recoveries.
- **Requests outlive their shard.** The router sends a waiting request to whichever shard has the name. A notice numbered for the old log would land in the
  gap, where nobody reads it. Such writes now carry the id of the shard that they are valid in.
- **Nodes kept the effects of notices, and not the notices.** A drop that the survivor had missed could not be announced again. Each node now stores them.
  Notices from before that change exist only in the cluster shard's replicas.
- **A record is a first configuration, and anybody may start it.** One rebuilt from a replica whose settings have changed would start a late voter from other
  settings than its peers had. It gets generation 0, which starts nothing.
- **Routers ignore a lower incarnation.** With a lost tombstone, a name's next shard would have had incarnation 1 again. Incarnations now start from that of the record shard.
- **Shards that only the silent nodes knew.** Removing those nodes would settle it, but would also take the quorum of every shard that their return could heal.
  Instead a node checks its shards against a rebuilt record shard before they serve. If the name has a newer shard, the old one is fenced and keeps its data.

## What went wrong

With two of three disks replaced, the recovery succeeded and the cluster never became healthy. The new [rollback rules](../docs/internals/rollback.md) let a node open contact only with half of its
witnesses, and the survivor had none left. The recovery now gives up the disks of the members that joining nodes replace, and of no others.

Three safeguards were removed one at a time. Without the stored notices a dropped shard returned, as intended. The two boot fences were not missed at first, because the returning
voters heard of the recovery before they could elect. The test now delays that news for 20 s, and catches both.

Not measured: a recovery of a large catalog. It holds one record shard in memory at a time, and takes a few round trips for each.
