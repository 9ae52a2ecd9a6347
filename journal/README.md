# Journal

Each entry records one decision or experiment: the problem, the options, their numbers, and what failed. *Current* means that the decision stands.
Figures, package names and test names are those of the entry's time, and older entries call a node lease a promise.
[docs/](../docs/architecture.md) describes the product as it is.

## Replication and leases

| Entry | Status |
| --- | --- |
| [One event loop per node, with reads and I/O outside it](event-loop.md) | Current |
| [Shards in parallel: two prototypes, and the plan](parallel-shards.md) | Current |
| [Replicas are never ticked](no-ticks.md) | Current |
| [Retrying a write inside the cluster](write-sessions.md) | Current |
| [Writes that find their leader just before the deadline](late-writes.md) | Current |
| [The write pause of a handoff](handoff-pause.md) | Current |
| [Learners hold read leases](learner-leases.md) | Current |
| [Reads of a changing key at a lease holder](tail-reads.md) | Current |
| [Reads of hot keys](hot-keys.md) | Current |
| [Heartbeats during long loop iterations](heartbeat-priority.md) | Current |
| [Mass failover](mass-failover.md) | Partly superseded by [mass-recovery](mass-recovery.md): timeouts after a pause; and by [batched-failover](batched-failover.md): the pace |
| [Failover in batches](batched-failover.md) | Current |
| [Which voter succeeds a failed leader](failover-destination.md) | Current |
| [Recovery of all shards at once](mass-recovery.md) | Current |
| [A region's return](region-return.md) | Partly superseded by [relayed-reads](relayed-reads.md) and [leases-first](leases-first.md): the refusals, and the order of the catch-up |
| [Congestion after the return of a region with readers](return-congestion.md) | Current |
| [Leases first, leadership later](leases-first.md) | Current |
| [A budget for the messages of placement](message-budget.md) | Current |
| [Liveness traffic that sustains congestion](liveness-congestion.md) | Current |
| [Refused reads after a failure or a return](relayed-reads.md) | Current |
| [A machine fails at the peak](machine-failure.md) | Current |
| [Cluster time and the retention of tokens](cluster-time.md) | Current |
| [Routing](routing.md) | Partly superseded by [missing-shards](missing-shards.md): requests for missing shards |
| [Peer transport](transport.md) | Current |
| [Reads at a node without the replica](regional-routes.md) | Current |
| [One replica state, and one gate](replica-state.md) | Current |
| [Conditional commits](conditional-commit.md) | Current |
| [Visibility times](visibility-times.md) | Current |
| [The protocol of leased caches](leased-caches.md) | Current |
| [The memory layout of a leased cache](cache-pages.md) | Current |

## Damaged disks and recovery

| Entry | Status |
| --- | --- |
| [Detecting an old disk](old-disks.md) | Partly superseded by [rollback-without-timeouts](rollback-without-timeouts.md) and [erasure](erasure.md): the quorums, the timeout and the deletion of old records |
| [Rollback detection without timeouts](rollback-without-timeouts.md) | Partly superseded by [rollback-confirmation](rollback-confirmation.md) and [term-epochs](term-epochs.md): restored witnesses, and learners and copies after an accepted loss |
| [Witnesses that were restored too](rollback-confirmation.md) | Current |
| [Diverged replicas after an accepted loss](term-epochs.md) | Current |
| [Node identity, and when data may be deleted](erasure.md) | Partly superseded by [machine-failure](machine-failure.md): the reuse of orphans |
| [Errors during a rolling restart](rolling-restart.md) | Current |
| [A damaged manifest hid acknowledged writes](corrupt-manifest.md) | Partly superseded by [write-ahead-log](write-ahead-log.md): how a lost flush is detected |
| [Replica checksums](replica-checksums.md) | Partly superseded by [independent-check](independent-check.md): when a check repairs |
| [Deleting and replacing a shard everywhere](drop-and-recover.md) | Partly superseded by [catalog-recovery](catalog-recovery.md): the loss of the catalog |
| [Recovering the catalog in place](catalog-recovery.md) | Current |
| [Moving a backup in and out](backup.md) | Partly superseded by [restore-speed](restore-speed.md) and [partial-backups](partial-backups.md): the pacing of restores, and damaged files |
| [Backups as jobs of the cluster](backup-jobs.md) | Current |
| [Backups and restores that are incomplete](partial-backups.md) | Current |
| [Restoring faster](restore-speed.md) | Current |
| [Replacing a live shard](replacing-a-shard.md) | Current |
| [Record hashes](record-hashes.md) | Current |
| [Record sums](record-sums.md) | Current |

## Membership and operation

| Entry | Status |
| --- | --- |
| [Spreading members, settings and health](gossip.md) | Current |
| [The slot map as a function of positions](slot-map.md) | Superseded by [balancing](balancing.md) and [repair-spread](repair-spread.md) |
| [Creating a shard with one catalog write](catalog-creation.md) | Partly superseded by [missing-shards](missing-shards.md): the probes before a lookup |
| [Requests for a shard that does not exist](missing-shards.md) | Current |
| [Security and draining](security-and-draining.md) | Partly superseded by [client-changes](client-changes.md): password rotation |
| [Users, the audit log and size limits](access-control.md) | Current |
| [Dashboard data](dashboard.md) | Partly superseded by [status-conditions](status-conditions.md): handoff counts and failures |
| [What makes the status degraded](status-conditions.md) | Current |
| [Splitting the lifecycle package](lifecycle-packages.md) | Current |
| [A restarting region must not block other regions](restart-scans.md) | Current |
| [Rolling upgrades](rolling-upgrades.md) | Current |
| [One supported predecessor](version-floor.md) | Current |
| [Readiness waits for the leases](ready-means-fast.md) | Current |
| [Reservations for stopping nodes](stop-reservations.md) | Current |
| [Balancing with a stored slot map](balancing.md) | Current |
| [How many nodes repair a failed one](repair-spread.md) | Current |
| [Routine events in a cluster of 1,000 nodes](large-clusters.md) | Current |
| [Three observations from starved machines, repeated on one](starved-nodes.md) | Current |
| [Failure and return of a region with 20,000 leaders per node](dense-regions.md) | Current |

## Placement

| Entry | Status |
| --- | --- |
| [The forecast model](forecast-model.md) | Partly superseded by [copy-prices](copy-prices.md): hints and bulk imports |
| [How forecasters are compared](forecast-backtest.md) | Current |
| [Bringing demand to the leader](demand-reports.md) | Current |
| [The planner](planner.md) | Partly superseded by [learner-placement](learner-placement.md) and [copy-prices](copy-prices.md): the voter rules and weights |
| [Tuning the reactive policy](reactive.md) | Partly superseded by [learner-placement](learner-placement.md): the rule for recent holders |
| [Where the write ratio goes](write-ratio.md) | Partly superseded by [learner-placement](learner-placement.md): the weights |
| [Placing readers on learners](learner-placement.md) | Current |
| [Pricing copies, sizing hints, and forgetting imports](copy-prices.md) | Current |
| [Arrivals in a region without a copy](cold-arrivals.md) | Current |
| [A limit on stored copies](copy-limit.md) | Current |
| [Regions that are one location](colocated-regions.md) | Current |
| [Time zones and unexpected input in imports](import-time-zones.md) | Current |
| [What a new cache fetches first](working-set.md) | Current |
| [Who gets a cache, and who a copy](cache-policy.md) | Current |

## Staging and storage

| Entry | Status |
| --- | --- |
| [Passes, streams and finding the changes](staging-protocol.md) | Partly superseded by [change-index](change-index.md): how a pass finds changes |
| [A lagging voter copies into a spool](catch-up-spool.md) | Current |
| [Pacing bulk traffic](link-budget.md) | Partly superseded by [staging-storm](staging-storm.md): the budget's share, and several sources per link |
| [The staging storm on real processes](staging-storm.md) | Current |
| [Forecast copies: pauses and pace](copy-deadlines.md) | Current |
| [Finding changes without a scan](change-index.md) | Current |
| [Copies as tables, and options for 1.9 TB](ingestion.md) | Current |
| [Compressing what is cold](cold-compression.md) | Current |
| [Loading many shards into a small cache](bulk-load.md) | Current |
| [Records and engines](storage-engines.md) | Partly superseded by [change-index](change-index.md), [purge](purge.md) and [write-ahead-log](write-ahead-log.md): the layout, deleting a copy, and syncs |
| [Deleted data must leave the files](purge.md) | Current |
| [One write-ahead log of our own](write-ahead-log.md) | Partly superseded by [third-sync](third-sync.md): zero-filled pages |
| [What the store assumes of Pebble](pebble-contracts.md) | Current |
| [One record stream for staging, backups and recoveries](record-streams.md) | Current |

## Commands and clients

| Entry | Status |
| --- | --- |
| [Record layout of Redis types](record-layout.md) | Partly superseded by [purge](purge.md) and [change-index](change-index.md): tombstones in scans |
| [Sets, sorted sets and expiring fields](collections.md) | Current |
| [Ordering pipelined commands](pipelining.md) | Current |
| [The stalls of 7 to 11 s](maintenance-stall.md) | Current |
| [Exactly-once writes in the Go client](go-client.md) | Partly superseded by [client-repeats](client-repeats.md) and [shared-tails](shared-tails.md): connections and stream tails |
| [Repeats, cancellation and trimmed entries in clients](client-repeats.md) | Current |
| [Clients during changes of nodes and passwords](client-changes.md) | Partly superseded by [client-contract](client-contract.md): the slot map and WATCH |
| [Many stream tails on one connection](shared-tails.md) | Current |
| [Publish and subscribe](publish-subscribe.md) | Partly superseded by [topic-order](topic-order.md): the order of requests |
| [One table of client libraries](client-contract.md) | Current |
| [Retransmission of published messages](message-retransmission.md) | Current |
| [The order of publish and subscribe commands](topic-order.md) | Current |
| [The packages of the Redis server](redis-server-packages.md) | Current |
| [Lua scripts](scripts.md) | Current |
| [Lists](lists.md) | Current |
| [Importing from Valkey](redis-import.md) | Current |
| [Blocking pops](blocking-pops.md) | Current |
| [The command survey](command-survey.md) | Current |
| [Consumer groups](consumer-groups.md) | Current |
| [Keeping ONCE tokens through a drop](dropped-tokens.md) | Current |
| [Elements that pops lose under faults](lost-pops.md) | Current |
| [Pushing a small shard's busiest records](pushed-records.md) | Current |
| [What limits the slow arrival reads of small shards](arrival-limits.md) | Current |

## Load and processor time

| Entry | Status |
| --- | --- |
| [Overload](overload.md) | Partly superseded by [write-limiters](write-limiters.md): the set of limiters |
| [Which limiters a write needs](write-limiters.md) | Current |
| [Bounding the work of a request](work-bounds.md) | Current |
| [Memory, disk space, descriptors and signals](resource-limits.md) | Partly superseded by [reply-memory](reply-memory.md): the limits on large reads |
| [A bound on replies that does not depend on timing](reply-memory.md) | Current |
| [Writes to records that are in no cache](uncached-writes.md) | Current |
| [CPU time per write](write-cost.md) | Partly superseded by [write-ahead-log](write-ahead-log.md) and [write-limiters](write-limiters.md): the write buffer, prefetching and the hold |
| [CPU time per operation](cpu-per-operation.md) | Partly superseded by [production-rate](production-rate.md): the figures. Prefetching was removed in 323c214 |
| [CPU time at the production rate, and at saturation without the hold](production-rate.md) | Current |
| [Timer slack, asynchronous syncs, and two savings per SET](timer-slack.md) | Current |
| [The third sync of a write, and SET without the hold](third-sync.md) | Current |
| [Read latency at 70% of the peak](read-latency.md) | Partly superseded by [read-latency-regression](read-latency-regression.md): the limit of heap growth, and the figures |
| [What the pauses, the blocking calls and the collector's tuning gain](runtime-ablations.md) | Partly superseded by [read-latency-regression](read-latency-regression.md): heap growth is back, and the figures |
| [Why read latency was worse than in the first release](read-latency-regression.md) | Partly superseded by [scheduling](scheduling.md): the causes, and the figures |
| [What slow reads wait for, and why a node collapsed from disk](scheduling.md) | Current |
| [Clock, event loop and garbage collection](clock-and-event-loop.md) | Current |
| [CPU time of an idle node](idle-cpu.md) | Current |
| [Background work during a scenario](background-cpu.md) | Current |
| [One window type, and why its laws still differ](flow-control.md) | Current |
| [A cache of each stream's newest entries](page-cache.md) | Current |
| [Workers in place of a goroutine per connection, and reads without garbage](reader-pool.md) | Partly superseded by [node-targets](node-targets.md): small copies, and the figures |
| [Memory budgets that follow one limit](memory-budgets.md) | Partly superseded by [node-targets](node-targets.md): heap growth |
| [The writes that one node leads](led-writes.md) | Current |
| [The event loop's time per write](loop-time-per-write.md) | Current |
| [The CPU of a forwarded read, and the read histogram](forwarded-reads.md) | Partly superseded by [reads-off-the-loop](reads-off-the-loop.md): the path of a forwarded read |
| [Waiting and forwarded reads without the event loop](reads-off-the-loop.md) | Current |
| [One node's targets: small copies, heap growth, and what limits the rest](node-targets.md) | Current |

## Tests and tools

| Entry | Status |
| --- | --- |
| [The simulator](simulator.md) | Partly superseded by [simulator-damage](simulator-damage.md): the faults and checks of disks and clocks |
| [Simulating damaged volumes and wrong clocks](simulator-damage.md) | Current |
| [Process tests on a busy machine](process-tests.md) | Current |
| [The schedule of CI](ci-schedule.md) | Current |
| [Mutation tests of the lease rules](mutations.md) | Partly superseded by [learner-leases](learner-leases.md): rules 5, 7, 9, 10 and 11 |
| [Failures that other stores have reported](hazards.md) | Current |
| [The fault suite on real processes](fault-suite.md) | Partly superseded by [mass-failover](mass-failover.md): the verdict on a pause of all nodes |
| [Independent check of the promises](independent-check.md) | Current |
| [Checking ten million requests exactly](history-checker.md) | Current |
| [A load generator for a 10 ms threshold](load-generator.md) | Current |
| [Network emulator and fault injection](network-emulator.md) | Current |
| [The benchmark on hundreds of machines](many-machines.md) | Current |
| [Package layers, one RESP client and one load generator](package-layout.md) | Current |
| [Splitting `multiraft.Host`](multiraft-packages.md) | Current |

## Measurements

| Entry | Status |
| --- | --- |
| [Baseline](baseline.md) | Superseded by [first-release-results](first-release-results.md) |
| [What each part gains alone](ablations.md) | Partly superseded by [learner-placement](learner-placement.md): the planner that it measured |
| [Scale: what broke first](scale.md) | Partly superseded by [cluster-runs](cluster-runs.md) and [region-return](region-return.md): the runs, and the cause of the overload |
| [Choosing machines for `large` and `full`](cluster-runs.md) | Current |
| [Where the time goes at full size](time-at-full-size.md) | Current |
| [Where the time goes with a region's failure](time-with-a-failure.md) | Current |
| [Where the time goes at the customer's request rate](time-at-the-target-rate.md) | Current |
| [Real sizes: 300 MB shards on separate machines](real-sizes.md) | Partly superseded by [copy-deadlines](copy-deadlines.md): the pauses |
| [Results of the first release](first-release-results.md) | Partly superseded by [docs/performance](../docs/performance.md): the figures that were measured again |
| [Runs behind the second release's figures](second-release-runs.md) | Superseded by [final-runs](final-runs.md) |
| [Runs of `ebd0a819` against `3fe0432` and the baseline](release-comparison.md) | Current |
| [Figures of `0395596`](figures-of-0395596.md) | Partly superseded by [docs/performance](../docs/performance.md): the figures that were measured again |
| [Runs behind the figures of `0395596`](final-runs.md) | Current |
| [The independent check of `8e6307fd`](final-check.md) | Current |
| [What the fixes after `50749f6` cost together](fix-costs.md) | Current |
| [What the fixes after `44e360f7` cost together](fix-costs-44e360f7.md) | Current |
| [The checks of `e26ef87d`](checks-of-e26ef87d.md) | Current |
| [The checks of `d92e077c`](checks-of-d92e077c.md) | Current |
| [Independent checks of the first changes of version 7](checks-of-version-7.md) | Current |
| [Leads from the checks of `50749f6`](unreproduced-leads.md) | Current |
| [What record sums, entry versions and the split packages cost together](format-5-costs.md) | Current |

## Bugs

Each bug has an entry with its symptom, cause and fix. See the [index of bugs](bugs/README.md).
