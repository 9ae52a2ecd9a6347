# Accept-loss was advised for running nodes
Status: fixed

**Found by** the project's runs on separate machines ([cluster-runs.md](../../cluster-runs.md)).

**Symptom.** In its first moments, a restarted node told clients to run `node accept-loss`, which can lose writes, for three nodes that had only not answered yet.

**Cause.** One check that took over 1 s made a node count as silent, in errors, in `status` and in the log.

**Fix.** The command is advised only for a node from which nothing has arrived for 4 s, and which none of its witnesses that answer here still hears. The time is counted in the node's own ticks, so that its own stall does not count.
Until then the wait names the node, and advises waiting or checking the network.

**Second fix.** A node that is cut off from a peer and from all of that peer's witnesses cannot tell it from a stopped one. `status` and the dashboard
[withheld the advice](../operations/status_advises_recovery_behind_partition.md) then, but that node's log and its errors to clients still had it.
An error now has it only if the node reaches a majority of regions, and such a majority reports the peer silent. The log refers to `sunkv status` instead.

**Tests.** `TestAcceptLossIsNotAdvisedForRunningNodes`, for slow connections, slow checks and one cut link. `TestPartitionedNodeAdvisesNoAcceptedLossToClients` fails without the second fix.

**Cost.** The advice for a stopped node appears up to 3 s later.
