# What makes the status degraded

## Problem

`sunkv status` said "healthy" with unreadable shards, with a disk 89% full, and with operations that could never finish.
Each warning came from a replica or from membership. A state without a live replica, or one that only the plan knew, had no reporter.
Warnings, metrics and alerts were three separate lists, and the overview lacked the catalog's warning.

## Decisions

- **One table of checks** yields a node's warnings and `sunkv_warning{code}`, so a threshold exists once.
- **Blocked operations follow from the plan, not from a timeout.** A drain can rightly take hours, while a pin to a dead region is
  blocked at once. The leader records the cause when it plans, so an idle shard costs nothing. A test samples seven operations that
  can finish every 50 ms, and sees no warning. Only the receiver knows that a copy does not fit its disk, so it reports that.
- **Shards with only silent voters** come from the catalog's audit. They have their own code, because the advice for lost voters
  (drop and restore) would destroy them. The first version audited as soon as three regions had a suspect node. Five pauses a
  second then raised a node's contacts to 59, over the scale test's bound of 56. A node now counts from its second look.
- **Reserved names** are a counter in each record shard, and come with the sweep's existing read. Scanning would read the whole
  catalog. Released logs have no reservations, so replicas cannot diverge on the counter.
- **Nodes that cannot join** put their orphan count in the join request. Probing them from the status would have given no metric.
- **`requests_timing_out`** is the symptom for causes that no check knows. It needs 5 s of timeouts, which a failover does not reach.
- **Disk size** is now used plus available, as in df's percentage. A file system that df showed as 38% full was otherwise 77% full.
- **`peer_region`** is added beside `region`. Renaming would break the queries of users whose targets have no such label.

An expiring certificate and dropped log records fail no request, and raise no warning.

## Dashboard

The shard's page showed the moves that count against daily limits, and a session's read rate. The cluster's page showed completed
transfers, and a decaying count. Replicating a full history would add a commit to each pinned handoff. Instead, the description
asks the shard's nodes for their part of the overview's own log and count. Both pages lose the same entries with a node.

Keyed rows would have to move the focused element, which drops its focus. Focus instead follows the link's target after an update.
Charts take their panel's width as their viewBox. A larger font in the scaled drawing would have overlapped the labels.
