# Journal

Each entry records one decision or experiment: the problem, the options, their numbers, and what failed. *Current* means that the decision stands.
Figures, package names and test names are those of the entry's time, and older entries call a node lease a promise.
[docs/](../docs/architecture.md) describes the product as it is.

## Replication and leases

| Entry | Status |
| --- | --- |
| [One event loop per node, with reads and I/O outside it](event-loop.md) | Current |
| [Replicas are never ticked](no-ticks.md) | Current |
| [Retrying a write inside the cluster](write-sessions.md) | Current |
| [Writes that find their leader just before the deadline](late-writes.md) | Current |
| [The write pause of a handoff](handoff-pause.md) | Current |
| [Learners hold read leases](learner-leases.md) | Current |
| [Reads of a changing key at a lease holder](tail-reads.md) | Current |
| [Reads of hot keys](hot-keys.md) | Current |
| [Heartbeats during long loop iterations](heartbeat-priority.md) | Current |
| [Mass failover](mass-failover.md) | Partly superseded by [mass-recovery](mass-recovery.md): timeouts after a pause |
| [Recovery of all shards at once](mass-recovery.md) | Current |
| [A region's return](region-return.md) | Partly superseded by [relayed-reads](relayed-reads.md): the refusals |
| [Refused reads after a failure or a return](relayed-reads.md) | Current |
| [A machine fails at the peak](machine-failure.md) | Current |
| [Cluster time and the retention of tokens](cluster-time.md) | Current |
| [Routing](routing.md) | Partly superseded by [missing-shards](missing-shards.md): requests for missing shards |
| [Peer transport](transport.md) | Current |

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
| [Backups and restores that are incomplete](partial-backups.md) | Current |
| [Restoring faster](restore-speed.md) | Current |

## Membership and operation

| Entry | Status |
| --- | --- |
| [Spreading members, settings and health](gossip.md) | Current |
| [The slot map as a function of positions](slot-map.md) | Current |
| [Creating a shard with one catalog write](catalog-creation.md) | Partly superseded by [missing-shards](missing-shards.md): the probes before a lookup |
| [Requests for a shard that does not exist](missing-shards.md) | Current |
| [Security and draining](security-and-draining.md) | Partly superseded by [client-changes](client-changes.md): password rotation |
| [Dashboard data](dashboard.md) | Partly superseded by [status-conditions](status-conditions.md): handoff counts and failures |
| [What makes the status degraded](status-conditions.md) | Current |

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
| [Loading many shards into a small cache](bulk-load.md) | Current |
| [Records and engines](storage-engines.md) | Partly superseded by [change-index](change-index.md), [purge](purge.md) and [write-ahead-log](write-ahead-log.md): the layout, deleting a copy, and syncs |
| [Deleted data must leave the files](purge.md) | Current |
| [One write-ahead log of our own](write-ahead-log.md) | Partly superseded by [third-sync](third-sync.md): zero-filled pages |

## Commands and clients

| Entry | Status |
| --- | --- |
| [Record layout of Redis types](record-layout.md) | Partly superseded by [purge](purge.md) and [change-index](change-index.md): tombstones in scans |
| [Sets, sorted sets and expiring fields](collections.md) | Current |
| [Ordering pipelined commands](pipelining.md) | Current |
| [The stalls of 7 to 11 s](maintenance-stall.md) | Current |
| [Exactly-once writes in the Go client](go-client.md) | Partly superseded by [client-repeats](client-repeats.md) and [shared-tails](shared-tails.md): connections and stream tails |
| [Repeats, cancellation and trimmed entries in clients](client-repeats.md) | Current |
| [Clients during changes of nodes and passwords](client-changes.md) | Current |
| [Many stream tails on one connection](shared-tails.md) | Current |
| [Publish and subscribe](publish-subscribe.md) | Current |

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

## Tests and tools

| Entry | Status |
| --- | --- |
| [The simulator](simulator.md) | Partly superseded by [simulator-damage](simulator-damage.md): the faults and checks of disks and clocks |
| [Simulating damaged volumes and wrong clocks](simulator-damage.md) | Current |
| [Process tests on a busy machine](process-tests.md) | Current |
| [Mutation tests of the lease rules](mutations.md) | Partly superseded by [learner-leases](learner-leases.md): rules 5, 7, 9, 10 and 11 |
| [Failures that other stores have reported](hazards.md) | Current |
| [The fault suite on real processes](fault-suite.md) | Partly superseded by [mass-failover](mass-failover.md): the verdict on a pause of all nodes |
| [Independent check of the promises](independent-check.md) | Current |
| [Checking ten million requests exactly](history-checker.md) | Current |
| [A load generator for a 10 ms threshold](load-generator.md) | Current |
| [Network emulator and fault injection](network-emulator.md) | Current |
| [The benchmark on hundreds of machines](many-machines.md) | Current |
| [Package layers, one RESP client and one load generator](package-layout.md) | Current |

## Measurements

| Entry | Status |
| --- | --- |
| [Baseline](baseline.md) | Superseded by [first-release-results](first-release-results.md) |
| [What each part gains alone](ablations.md) | Partly superseded by [learner-placement](learner-placement.md): the planner that it measured |
| [Scale: what broke first](scale.md) | Partly superseded by [cluster-runs](cluster-runs.md) and [region-return](region-return.md): the runs, and the cause of the overload |
| [Choosing machines for `large` and `full`](cluster-runs.md) | Current |
| [Real sizes: 300 MB shards on separate machines](real-sizes.md) | Partly superseded by [copy-deadlines](copy-deadlines.md): the pauses |
| [Results of the first release](first-release-results.md) | Partly superseded by [docs/performance](../docs/performance.md): the figures that were measured again |
| [Runs behind the second release's figures](second-release-runs.md) | Superseded by [final-runs](final-runs.md) |
| [Runs behind the figures of `0395596`](final-runs.md) | Current |
| [What the fixes after `50749f6` cost together](fix-costs.md) | Current |
| [Leads from the checks of `50749f6`](unreproduced-leads.md) | Current |

## Open bugs

| Entry | Status |
| --- | --- |
| [R2: rollbacks that equal a restart](bug-R2.md) | Current |
| [R3: unnamed nodes served writes whose loss was accepted](bug-R3.md) | Current |
| [Unreachable voters outlive a recovery](bug-R4.md) | Current |
| [A move gave a damaged replica a second vote](bug-R5.md) | Current |
| [A damaged learner stopped three intact voters](bug-damaged_learner_stops_intact_voters.md) | Current |
| [`shard check --keep` failed its second rebuild](bug-keep_fails_second_rebuild.md) | Current |
| [A blocked read missed an entry that was added and deleted between two renewals](bug-R7.md) | Current |
| [R12: two intact voters wait for a silent node](bug-R12.md) | Current |
| [R13: copies stalled and reads took seconds beyond the cache](bug-R13.md) | Current |
| [Gigabytes of woken reads stall their shard's writes](bug-woken_reads_stall_shard_writes.md) | Current |
| [R18: a split during a voter swap stops the shard](bug-R18.md) | Current |
| [R19: a new shard that loses two disks blocks its name](bug-R19.md) | Current |
| [R21: copies raise the latency of live writes](bug-R21.md) | Current |
| [R23: overload spreads to other shards](bug-R23.md) | Current |
| [R27: records that are never collected, and two small delays](bug-R27.md) | Current |
| [Socket.IO's Redis Streams adapter loses broadcasts](bug-socket_io_streams_adapter_loses_broadcasts.md) | Current |
| [UNSUBSCRIBE overtakes an earlier write](bug-unsubscribe_overtakes_earlier_write.md) | Current |
| [Writes and messages that alternate between shards are delayed without bound](bug-alternating_publishes_delay_writes_without_bound.md) | Current |
| [A cut link within a region loses published messages](bug-cut_link_within_region_loses_messages.md) | Current |
| [A delayed former leader serves its clients late](bug-delayed_former_leader_resumes_late.md) | Current |
| [Voters with a slow link or slow disks elected no leader](bug-delayed_voter_elects_no_leader.md) | Current |
| [Without each region's second node, no first node can restart](bug-failed_second_nodes_block_restart_of_first_nodes.md) | Current |
| [A fast clock expired keys early while regions were down](bug-fast_clock_expires_keys_early.md) | Current |
| [No write of a forwarded flood succeeded](bug-forwarded_flood_fails_all_writes.md) | Current |
| [A shard stops if its quorum needs a full follower that lacks large writes](bug-full_follower_cannot_catch_up.md) | Current |
| [A go-redis ClusterClient stays at a silent node for a minute](bug-go_redis_cluster_stays_at_dead_node.md) | Current |
| [An idle ioredis Cluster fails its next commands after its master has restarted](bug-idle_ioredis_cluster_fails_after_planned_restart.md) | Current |
| [Commands of ioredis 5 hang after a restart](bug-ioredis_5_commands_hang_after_planned_restart.md) | Current |
| [An ioredis 5 Cluster misses shard messages when a node returns](bug-ioredis_5_misses_shard_messages_when_node_returns.md) | Current |
| [An SSUBSCRIBE of ioredis 5 hangs long after a node has returned](bug-ioredis_5_subscribe_hangs_after_retention.md) | Current |
| [An ioredis 5 Cluster gets retained shard messages twice](bug-ioredis_5_gets_retained_shard_messages_twice.md) | Current |
| [An ioredis Cluster's blocks ran without their WATCH while a node was stopped](bug-ioredis_cluster_loses_watch_in_planned_restart.md) | Current |
| [The UNWATCH of an ioredis Cluster misses its node](bug-ioredis_cluster_unwatch_misses_its_node.md) | Current |
| [Large writes delay small ones in a mass expiry](bug-large_writes_stall_writes_in_mass_expiry.md) | Current |
| [A redirected read ran after a later write](bug-moved_read_runs_after_later_write.md) | Current |
| [A node-redis cluster misses shard messages when their slot moves](bug-node_redis_cluster_misses_shard_messages_when_node_returns.md) | Current |
| [An open WATCH fails the first block of new cluster clients](bug-open_watch_fails_new_cluster_clients.md) | Current |
| [A first write takes over 5 s if the catalog's leader keeps pausing](bug-pausing_catalog_leader_delays_first_write.md) | Current |
| [Concurrent creations miss the bound after the catalog's failover](bug-creations_queue_after_catalog_failover.md) | Current |
| [A delayed node prolongs the reconciliation after an accepted loss](bug-delayed_node_prolongs_reconciliation.md) | Current |
| [One node's writes are refused beside a voter with a stalled log](bug-write_is_refused_beside_stalled_log.md) | Current |
| [A pipelined PUBLISH made later writes fail](bug-pipelined_publish_fails_later_writes.md) | Current |
| [The return of a voter reads the whole shard on every member](bug-promotion_reads_whole_shard.md) | Current |
| [Reads between messages of two remote shards timed out](bug-reads_between_publishes_time_out.md) | Current |
| [An ioredis Cluster that reconnects loses its WATCH](bug-reconnecting_ioredis_cluster_loses_watch.md) | Current |
| [An ioredis Cluster loses its WATCH after a late fetch of the map](bug-ioredis_cluster_loses_watch_after_late_map_refresh.md) | Current |
| [A second WATCH of node-redis hides a lost one](bug-node_redis_second_watch_hides_lost_watch.md) | Current |
| [A misrouted WATCH refuses the blocks of standalone clients](bug-misrouted_watch_refuses_standalone_blocks.md) | Current |
| [A standalone ioredis client is refused because of its own WATCH](bug-standalone_ioredis_refused_by_own_watch.md) | Current |
| [A redis-py cluster's blocks stay at a dead node](bug-redis_py_cluster_blocks_stay_at_dead_node.md) | Current |
| [redis-py's cluster pipeline applies a write twice](bug-redis_py_cluster_pipeline_applies_write_twice.md) | Current |
| [A repair made copied damage the trusted state](bug-repair_verifies_copied_damage.md) | Current |
| [A connection that subscribes again after publishing to the channel falls behind](bug-resubscriptions_delay_connection_without_bound.md) | Current |
| [A retained copy keeps damage that a check has repaired](bug-retained_copy_keeps_repaired_damage.md) | Current |
| [Writes wait over 5 s for the resync of a returned voter](bug-returned_voter_resync_blocks_writes.md) | Current |
| [With scaleReads, a read of an ioredis Cluster overtakes its write after a node stops](bug-scale_reads_overtake_writes_after_node_stops.md) | Current |
| [A retained copy behind a slow link delays a recovery](bug-slow_retained_copy_delays_recovery.md) | Current |
| [Socket.IO lost a room that a user left and joined again at once](bug-socket_io_loses_room_after_quick_rejoin.md) | Current |
| [A Socket.IO server exited during a failover](bug-socket_io_server_exits_in_failover.md) | Current |
| [Standalone clients are delayed and refused when another node restarts](bug-standalone_clients_fail_when_peer_restarts.md) | Current |
| [A peer's restart refuses a standalone client's held writes](bug-peer_restart_refuses_held_standalone_writes.md) | Current |
| [A stable cluster refuses a standalone client's held writes](bug-stable_cluster_refuses_held_standalone_writes.md) | Current |
| [Two silent nodes keep a restarted cluster without cluster time](bug-two_silent_nodes_block_cluster_time.md) | Current |
| [An unverified voter blocks the repair of another](bug-unverified_voter_blocks_repair.md) | Current |
| [In four regions, a restart waits without one region and one counterpart](bug-weighted_witnesses_block_restart.md) | Current |

## Closed bugs

| Entry | Status |
| --- | --- |
| [R1: a write that only a learner had was lost](bug-R1.md) | Current |
| [A wrong clock behind a delayed link started up to 1 s off](bug-R6.md) | Current |
| [R8: accept-loss was advised for running nodes](bug-R8.md) | Current |
| [R9: writes resumed late after all links failed](bug-R9.md) | Current |
| [A destroyed replica repeated a lease release forever](bug-R10.md) | Current |
| [R11: a first write took over 5 s](bug-R11.md) | Current |
| [R14: a flood of writes starved the creation of shards](bug-R14.md) | Current |
| [R15: mass failover collapsed on slow links](bug-R15.md) | Current |
| [R16: a new node with the default cache stalled replies](bug-R16.md) | Current |
| [R17: a lost reply delayed a tail by 30 s](bug-R17.md) | Current |
| [R20: a graceful stop failed a request that created a shard](bug-R20.md) | Current |
| [Writes with large unread replies exceeded the memory bound](bug-R22.md) | Current |
| [R24: HGETALL failed after many fields expired together](bug-R24.md) | Current |
| [Publishers reached no remote subscriber after a region's only node restarted](bug-R25.md) | Current |
| [An ioredis Cluster could keep a stale slot map](bug-R26.md) | Current |
| [R28: all nodes share one key](bug-R28.md) | Current |
| [R29: CI did not assert the 5 s bound on real processes](bug-R29.md) | Current |
| [R30: tests were made lighter after they failed](bug-R30.md) | Current |
| [R31: flaky and missing tests](bug-R31.md) | Current |
| [`accept-loss` at a replacement node denied the silent peer](bug-accept_loss_at_replacement_denies_silent_peer.md) | Current |
| [An accepted loss hid an intact shard](bug-accept_loss_hides_intact_shard.md) | Current |
| [An archive deleted records of a copy that a restart took for complete](bug-archive_deletes_records_of_retained_copy.md) | Current |
| [A background check reverses `--keep` of a learner](bug-background_check_reverses_kept_learner.md) | Current |
| [The pacing of a backlog delayed a failover](bug-backlog_pacing_delays_failover.md) | Current |
| [The id of a quarantined replica saved its rebuilt records](bug-backup_archive_saves_rebuilt_replica.md) | Current |
| [A backup during a move omitted the shard's regions](bug-backup_during_move_loses_allowed_regions.md) | Current |
| [A backup of large values delayed live writes](bug-backup_of_large_values_delays_writes.md) | Current |
| [On a slow link, a backup missed shards with large values](bug-backup_of_large_values_times_out.md) | Current |
| [A backup at a new leader omitted acknowledged writes](bug-backup_omits_acknowledged_write.md) | Current |
| [A backup read the history that an accepted loss had discarded](bug-backup_reads_discarded_history.md) | Current |
| [A recovery accepted a tombstone that no entry explains](bug-recovery_accepts_false_tombstone.md) | Current |
| [A deferred read missed an entry of its second stream](bug-deferred_read_misses_entry_of_second_stream.md) | Current |
| [The bypass of a cut link within a region flooded the links between regions](bug-local_bypass_floods_links_between_regions.md) | Current |
| [Blocked reads missed an entry once their results exceeded 4 MiB](bug-blocked_reads_miss_entry_beyond_task_output.md) | Current |
| [A backup without a listing replaced the last good file](bug-backup_without_listing_replaces_file.md) | Current |
| [A block continued after a refusal at the work limit](bug-block_continues_after_work_limit.md) | Current |
| [A blocked read let a write run that had waited in a pause](bug-blocked_read_clears_pause_mark.md) | Current |
| [XREAD BLOCK failed in an ordinary failover](bug-blocked_read_fails_in_short_failover.md) | Current |
| [A closed connection with a blocked read was never released](bug-blocked_read_leaks_connection.md) | Current |
| [A blocked read outlasted the refusal of paused input](bug-blocked_read_outlasts_pause_window.md) | Current |
| [A blocked read returned null although entries were acknowledged within its timeout](bug-blocked_read_returns_stale_null.md) | Current |
| [A blocked read kept the memory of its watched keys](bug-blocked_read_with_watch_keeps_buffer_budget.md) | Current |
| [Blocked reads took gigabytes outside the buffer budget](bug-blocked_reads_bypass_buffer_budget.md) | Current |
| [A blocking read of many streams failed at every attempt](bug-blocking_read_of_many_streams_never_advances.md) | Current |
| [A busy connection refused writes without end after a pause](bug-busy_connection_refuses_writes_after_pause.md) | Current |
| [STORE commands of busy shards starved other shards](bug-busy_stores_starve_other_shards.md) | Current |
| [A canceled restore decides the regions of the next one](bug-cancelled_restore_keeps_its_regions.md) | Current |
| [A catalog recovery lost the count of reserved names](bug-catalog_recovery_hides_reserved_names.md) | Current |
| [A catalog recovery ignored an old copy of a name that was once dropped](bug-catalog_recovery_ignores_copy_of_format_3.md) | Current |
| [A catalog recovery replayed a drop that an accepted loss had discarded](bug-catalog_recovery_replays_discarded_drop.md) | Current |
| [A catalog recovery selected a voter that could not take part](bug-catalog_recovery_selects_waiting_voter.md) | Current |
| [A catalog recovery stalled after its survivors had restarted](bug-catalog_recovery_stalls_after_survivors_restart.md) | Current |
| [A catch-up gave a damaged replica a second vote](bug-catch_up_copies_damage.md) | Current |
| [`sunkv certs` failed in a user namespace that does not map its group](bug-certs_fails_with_unmapped_group.md) | Current |
| [A low change limit cut the handoffs of a shutdown](bug-change_limit_cuts_shutdown_handoffs.md) | Current |
| [Changed addresses never spread](bug-changed_addresses_never_spread.md) | Current |
| [The chat event stream missed a post that followed its 200](bug-chat_event_stream_misses_later_post.md) | Current |
| [Accepted posts made the chat history fail](bug-chat_history_exceeds_reply_limit.md) | Current |
| [The chat event stream sent `reset` at every reconnection](bug-chat_reset_event_repeats_forever.md) | Current |
| [The chat example skips trimmed events after a start in an empty workspace](bug-chat_resumption_from_zero_omits_reset.md) | Current |
| [A check repairs nothing across a cut link](bug-check_cannot_quarantine_across_cut_link.md) | Current |
| [A repeated check forgot which replica was confirmed](bug-check_quarantines_confirmed_voter.md) | Current |
| [A closed contact dropped a delayed leader's release](bug-closed_contact_drops_release.md) | Current |
| [An ioredis Cluster's fetches failed the blocks of standalone clients on its host](bug-cluster_client_fails_standalone_blocks_on_its_host.md) | Current |
| [Cluster clients lost their WATCH when a node returned](bug-cluster_clients_lose_watch_when_node_returns.md) | Current |
| [A cold start adopted the time of half of the regions](bug-cold_start_adopts_time_of_half_the_regions.md) | Current |
| [Held writes were reordered across a slot change](bug-held_writes_reorder_across_slot_change.md) | Current |
| [Commands overtook an earlier SUBSCRIBE](bug-commands_overtake_subscribe.md) | Current |
| [Concurrent recoveries left fenced replicas of the cluster shard](bug-concurrent_recoveries_leave_fenced_replicas.md) | Current |
| [A restarted node confirmed a subscription that got no messages](bug-confirmed_subscription_misses_messages_after_restart.md) | Current |
| [The limit on copies delayed a catch-up that a quorum needed](bug-copy_limit_delays_quorum_catch_up.md) | Current |
| [One pipeline of costly commands stopped its shard's writes for minutes](bug-costly_entries_outlast_their_load.md) | Current |
| [Pipelined SUNIONSTORE commands blocked a shard for minutes](bug-costly_writes_block_shard_for_minutes.md) | Current |
| [A crash loop hid a rollback](bug-crash_loop_hides_rollback.md) | Current |
| [A leader stayed behind a cut link to its users](bug-cut_link_keeps_unreachable_leader.md) | Current |
| [A cut link lost the messages of a third region](bug-cut_link_loses_messages_of_third_region.md) | Current |
| [A cut link moved all pinned shards at once, and writes timed out](bug-cut_link_moves_all_pinned_shards_at_once.md) | Current |
| [Other local users could read the data files](bug-data_files_readable_by_other_users.md) | Current |
| [A slow leader lost its leases although no other could be elected](bug-degraded_voter_stops_last_quorum.md) | Current |
| [A sudden delay stopped a busy shard](bug-delay_step_stops_busy_shard.md) | Current |
| [A delayed leader kept its role](bug-delayed_leader_never_steps_down.md) | Current |
| [First writes waited for a delayed node](bug-delayed_node_fails_first_writes.md) | Current |
| [First writes waited for a delayed node while another was down](bug-delayed_node_fails_first_writes_while_another_is_down.md) | Current |
| [A delayed reader made every write fail](bug-delayed_reader_blocks_writes.md) | Current |
| [One delayed region kept all restarted nodes from being ready](bug-delayed_region_delays_readiness.md) | Current |
| [A delayed voter never resumed contact](bug-delayed_voter_never_resumes_contact.md) | Current |
| [Deleting large sets filled a nearly full disk](bug-deleted_members_fill_disk.md) | Current |
| [A draining region was reported as down](bug-draining_region_reported_down.md) | Current |
| [A drop missed superseded replicas on nodes that were down](bug-drop_misses_superseded_replica.md) | Current |
| [A drop deleted nothing for minutes while other notices were pending](bug-drop_starves_behind_restrictions.md) | Current |
| [A dropped name kept a removed region without saying so](bug-dropped_name_keeps_removed_region.md) | Current |
| [A dropped shard served after an accepted loss](bug-dropped_shard_serves_after_accepted_loss.md) | Current |
| [A dropped shard served with a recreated voter](bug-dropped_shard_serves_with_recreated_voter.md) | Current |
| [A dropped shard served because its drop had no notice](bug-dropped_shard_serves_without_notice.md) | Current |
| [Ended tails counted against the node's limit](bug-ended_tails_hold_wait_limit.md) | Current |
| [EXPIRE filled a disk below its reserve](bug-expire_fills_disk_below_reserve.md) | Current |
| [Expired blocked reads filled their replica's limit](bug-expired_blocked_reads_fill_read_limit.md) | Current |
| [Counterparts that failed together were never declared lost](bug-failed_counterparts_are_never_lost.md) | Current |
| [A failed recovery left an intact shard fenced](bug-failed_recovery_leaves_shard_fenced.md) | Current |
| [A failed renewal erased the client password](bug-failed_renewal_erases_client_password.md) | Current |
| [A failed WATCH aborted an unrelated block on a pooled connection](bug-failed_watch_aborts_unrelated_pooled_block.md) | Current |
| [A failed WATCH hid the stored reply of ONCE](bug-failed_watch_hides_once_reply.md) | Current |
| [No command showed or deleted a superseded shard](bug-fenced_replica_becomes_permanent_orphan.md) | Current |
| [Wrong clocks on a few nodes moved cluster time](bug-few_wrong_nodes_move_cluster_time.md) | Current |
| [The first write after a drop timed out in a distant region](bug-first_write_after_drop_times_out.md) | Current |
| [A first write took over 5 s after an isolation, while another region kept pausing](bug-first_write_after_isolation_is_late.md) | Current |
| [Five witnesses blocked a reboot in four regions](bug-five_witnesses_block_reboot_in_four_regions.md) | Current |
| [A flood hid the leader of a quiet shard](bug-flood_hides_leader_of_quiet_shard.md) | Current |
| [One forked replica made an intact node take a new id](bug-forked_replica_costs_node_id.md) | Current |
| [A forwarded pipeline was refused on an idle slow link](bug-forwarded_pipeline_is_refused_on_idle_link.md) | Current |
| [Four cut links lost the messages on the fifth](bug-four_cut_links_lose_messages_on_intact_link.md) | Current |
| [A follower on a full disk never got deletions](bug-full_follower_never_gets_deletions.md) | Current |
| [A follower with a full disk never rejoined its quorum](bug-full_follower_never_rejoins_quorum.md) | Current |
| [A follower with a full disk refused its quorum beside a cut link](bug-full_follower_refuses_quorum_across_cut_link.md) | Current |
| [One full node stalled the recovery of other shards](bug-full_node_stalls_other_recoveries.md) | Current |
| [A blocked `XRead` stayed at a paused node](bug-go_client_blocked_xread_never_fails_over.md) | Current |
| [After `Do("subscribe")`, commands got the replies of others](bug-go_client_do_subscribe_shifts_replies.md) | Current |
| [The Go client did not try its region's other nodes](bug-go_client_ignores_discovered_nodes.md) | Current |
| [The Go client kept closed TLS connections](bug-go_client_keeps_closed_tls_connections.md) | Current |
| [With TLS, the Go client lost a message after a node's restart](bug-go_client_with_tls_loses_message_after_restart.md) | Current |
| [One node's timeout moved publishers away from a working node](bug-go_client_leaves_healthy_node_after_other_timeout.md) | Current |
| [The Go client left a healthy region after a canceled call](bug-go_client_leaves_healthy_region_after_cancel.md) | Current |
| [The Go client never left a silent region](bug-go_client_never_leaves_silent_region.md) | Current |
| [A missing key hid a failed write of its pipeline](bug-go_client_null_reply_hides_failed_write.md) | Current |
| [The Go client opened twice `PoolSize` connections](bug-go_client_opens_twice_pool_size.md) | Current |
| [`Scan` in a pipeline missed that pipeline's writes](bug-go_client_pipeline_runs_scan_out_of_order.md) | Current |
| [One publisher's messages arrived out of order](bug-go_client_reorders_published_messages.md) | Current |
| [An applied block returned a plain error](bug-go_client_reports_applied_block_as_failed.md) | Current |
| [The Go client retried a local error for 20 s](bug-go_client_retries_small_buffer.md) | Current |
| [With short contexts, the Go client never left a silent node](bug-go_client_short_deadline_never_fails_over.md) | Current |
| [With short contexts, the Go client stayed in an isolated region](bug-go_client_short_deadline_stays_in_isolated_region.md) | Current |
| [The Go client takes a timeout for a closed connection](bug-go_client_takes_timeout_for_disconnect.md) | Current |
| [A publishing Go client stayed in an isolated region](bug-go_publish_keeps_client_in_isolated_region.md) | Current |
| [A subscription alternated between two paused nodes](bug-go_subscription_cycles_between_silent_nodes.md) | Current |
| [A subscription lost messages without an error](bug-go_subscription_fails_over_without_error.md) | Current |
| [A subscription lost all its channels at a failover](bug-go_subscription_loses_all_channels_at_failover.md) | Current |
| [A subscription got messages twice after a failover](bug-go_subscription_repeats_messages_after_failover.md) | Current |
| [A Go subscription stayed in an isolated region](bug-go_subscription_stays_in_isolated_region.md) | Current |
| [A handoff discarded partial copies](bug-handoff_discards_partial_copies.md) | Current |
| [A hint that was added during a partition had no effect](bug-hint_added_in_partition_is_ignored.md) | Current |
| [Listing hints blocked the event loop](bug-hint_list_blocks_event_loop.md) | Current |
| [Idle stream waits blocked their shard](bug-idle_stream_waits_block_shard.md) | Current |
| [ioredis overwrote a write after its idle connection was closed](bug-idle_watch_is_closed_and_ioredis_overwrites.md) | Current |
| [A large import filled the disk](bug-import_passes_disk_reserve.md) | Current |
| [An inconclusive fork check started a second group](bug-inconclusive_fork_check_starts_second_group.md) | Current |
| [Init hung after a restart](bug-init_hangs_after_restart.md) | Current |
| [With `--insecure`, the admin API allowed DNS rebinding](bug-insecure_admin_allows_dns_rebinding.md) | Current |
| [An interrupted archive never completed](bug-interrupted_archive_never_completes.md) | Current |
| [An interrupted check could not be repeated](bug-interrupted_check_cannot_be_repeated.md) | Current |
| [An interrupted forced drop blocked its name](bug-interrupted_forced_drop_blocks_name.md) | Current |
| [An invalid cursor got status 503](bug-invalid_cursor_is_retryable.md) | Current |
| [Nodes refused an ioredis Cluster's awaited commands during a rolling restart](bug-ioredis_cluster_awaited_commands_refused_after_moved.md) | Current |
| [An ioredis Cluster got shard messages twice](bug-ioredis_cluster_gets_shard_messages_twice.md) | Current |
| [An ioredis `Cluster` loses its `WATCH` if a crashed node restarts at once](bug-ioredis_cluster_loses_watch_after_fast_restart.md) | Current |
| [A cluster client lost the WATCH of a key without a hash tag](bug-ioredis_cluster_loses_watch_of_untagged_key.md) | Current |
| [A cluster client lost its WATCH when a node was added](bug-ioredis_cluster_loses_watch_when_node_is_added.md) | Current |
| [An ioredis Cluster lost its WATCH when its region's only node restarted](bug-ioredis_cluster_loses_watch_when_only_node_restarts.md) | Current |
| [An ioredis Cluster missed shard messages when a node was added](bug-ioredis_cluster_misses_shard_messages_when_node_is_added.md) | Current |
| [An ioredis Cluster reordered writes after a node stopped](bug-ioredis_cluster_reorders_writes_after_node_stops.md) | Current |
| [ioredis repeated a write after a later one](bug-ioredis_cluster_reorders_writes_after_tryagain.md) | Current |
| [A quiet ioredis client's write survived a pause](bug-ioredis_quiet_cluster_write_survives_pause.md) | Current |
| [An isolated leader stopped the healthy nodes of its region](bug-isolated_leader_captures_its_region.md) | Current |
| [An isolated node became the only node of cluster clients](bug-isolated_node_captures_cluster_clients.md) | Current |
| [An isolated node reported that it served](bug-isolated_node_reports_serving.md) | Current |
| [A blocked rebuild was blamed on disk space](bug-keep_blames_disk_for_silent_voter.md) | Current |
| [`--keep` cannot replace a kept replica that is lost](bug-keep_cannot_replace_lost_kept_replica.md) | Current |
| [A voter's catch-up blocked amplified writes](bug-lagging_voter_blocks_amplified_writes.md) | Current |
| [The results of one pipeline blocked a link](bug-large_write_replies_block_link.md) | Current |
| [A large write starved other shards](bug-large_write_starves_other_shards.md) | Current |
| [A late reply of the catalog skipped writes inside a pipeline](bug-late_catalog_reply_skips_pipelined_writes.md) | Current |
| [A late fence announcement had no effect](bug-late_fence_announcement_is_ignored.md) | Current |
| [One later write fails part of a forwarded pipeline on a slow link](bug-later_write_fails_forwarded_pipeline.md) | Current |
| [A write overtook a PUBLISH that another shard delayed](bug-later_write_overtakes_publish.md) | Current |
| [A leftover WATCH caused CROSSSLOT after a slot change](bug-leftover_watch_causes_crossslot.md) | Current |
| [Local reads waited for writes to other fields](bug-local_reads_wait_for_other_fields.md) | Current |
| [The write-ahead log alone used up the disk reserve](bug-log_alone_exhausts_disk_reserve.md) | Current |
| [The write-ahead log reached twice its limit](bug-log_exceeds_size_limit.md) | Current |
| [A long burst of writes and messages was held for over 4.5 s](bug-long_publish_burst_exceeds_hold_limit.md) | Current |
| [A lost notice stopped replicas, and its sequence was used again](bug-lost_fence_notice_stops_replicas.md) | Current |
| [One lost message failed a recovery](bug-lost_first_pull_fails_recovery.md) | Current |
| [Long-lost members blocked the catalog after an accepted loss](bug-lost_members_block_catalog_after_accept_loss.md) | Current |
| [Two failed witnesses blocked repair](bug-lost_witnesses_block_repair.md) | Current |
| [Bursts of maintenance filled the disks](bug-maintenance_bursts_fill_disk.md) | Current |
| [Bursts of maintenance made writes time out](bug-maintenance_bursts_time_out_writes.md) | Current |
| [Maintenance fell behind expiring collections](bug-maintenance_falls_behind_collections.md) | Current |
| [Maintenance fell behind expiring fields and stored sets](bug-maintenance_falls_behind_fields_and_stores.md) | Current |
| [Maintenance fell behind a hot shard](bug-maintenance_falls_behind_hot_shard.md) | Current |
| [Maintenance fell behind periodic bursts of writes](bug-maintenance_falls_behind_periodic_bursts.md) | Current |
| [A node with many subscriptions stopped when another node restarted](bug-many_subscriptions_block_event_loop.md) | Current |
| [A short failover ended tens of thousands of waits](bug-many_tails_fail_in_failover.md) | Current |
| [`max_copies` ignored existing learners](bug-max_copies_ignores_existing_learners.md) | Current |
| [The member limit blocked the repair of the catalog](bug-member_limit_blocks_catalog_repair.md) | Current |
| [One pipeline of remote reads failed the reads of other shards](bug-merged_remote_reads_fail_other_shards.md) | Current |
| [A voter that merged a large catch-up blocked the election](bug-merging_voter_blocks_election.md) | Current |
| [A follower's missed writes filled its disk](bug-missed_writes_fill_follower_disk.md) | Current |
| [Reads of missing shards kept memory](bug-missing_names_keep_memory.md) | Current |
| [One block for a missing shard stopped a node for 30 s](bug-missing_shard_write_blocks_event_loop.md) | Current |
| [A new learner's backlog flooded its link](bug-new_learner_backlog_floods_link.md) | Current |
| [A new learner reverses `--keep`](bug-new_learner_reverses_keep.md) | Current |
| [New standalone connections could run no block for a minute](bug-new_standalone_connections_cannot_run_blocks.md) | Current |
| [A node without a replica was never a relay](bug-no_relay_through_non_member.md) | Current |
| [A region that was two relays from the leader could not write](bug-no_relay_through_two_voters.md) | Current |
| [Adding a node failed the blocked reads of node-redis](bug-node_redis_blocked_read_fails_when_node_is_added.md) | Current |
| [A node-redis cluster got messages twice after a pause of its node](bug-node_redis_cluster_gets_messages_twice_after_pause.md) | Current |
| [node-redis ignored a node's second failure](bug-node_redis_ignores_repeated_slot_change.md) | Current |
| [A resumed node overwrote later writes of node-redis](bug-node_redis_reorders_writes_after_short_pause.md) | Current |
| [A removed node exited with the only intact archive](bug-node_remove_discards_archive.md) | Current |
| [A removed node exited with the last copy of a write](bug-node_remove_discards_last_copy.md) | Current |
| [`node remove` kept waiting after its removal was cancelled](bug-node_remove_hangs_after_new_id.md) | Current |
| [An old drop deleted a later shard's hints](bug-old_drop_deletes_successor_hints.md) | Current |
| [`ONCE` blocks with a collection read are refused](bug-once_blocks_with_reads_are_refused.md) | Current |
| [Stored replies and other metadata passed the disk reserve](bug-once_replies_bypass_disk_reserve.md) | Current |
| [One region and half of another set a wrong cluster time](bug-one_wrong_region_sets_cluster_time.md) | Current |
| [The store's budget of open files left some out](bug-open_file_budget.md) | Current |
| [A node that took a new id never erased dropped data](bug-open_snapshot_stops_purges.md) | Current |
| [With one cut link, backup and drop failed for shards that the same node served](bug-operator_commands_fail_on_one_cut_link.md) | Current |
| [An oversized reply of ONCE broke the backups of its shard](bug-oversized_once_reply_breaks_backup.md) | Current |
| [Parallel recoveries exhausted a disk](bug-parallel_recovery_exhausts_disk.md) | Current |
| [A partition hid a follower's rollback](bug-partitioned_follower_hides_rollback.md) | Current |
| [Pattern matching blocked the event loop](bug-pattern_matching_blocks_event_loop.md) | Current |
| [A paused learner never learned of its removal](bug-paused_learner_misses_removal.md) | Current |
| [A merge that had paused for disk space never resumed](bug-paused_merge_never_resumes.md) | Current |
| [A paused node published an outdated message](bug-paused_node_publishes_outdated_message.md) | Current |
| [A pausing leader gave up its lease although no other leader could be elected](bug-pausing_leader_loses_needed_lease.md) | Current |
| [A leader with long repeated pauses stopped writes, and a pin gave it the shard again](bug-pausing_leader_stops_writes_repeatedly.md) | Current |
| [A peer's failure put a node with many subscriptions into a livelock](bug-peer_restart_stalls_subscriber_node.md) | Current |
| [A pin revoked the read lease of the region that was to lead](bug-pin_revokes_lease_of_next_leader.md) | Current |
| [Two voters handed a pinned shard to each other for ever](bug-pin_transfers_leadership_forever.md) | Current |
| [shard pin --wait returned before a reader had the shard](bug-pin_wait_returns_before_copy.md) | Current |
| [Pipelined remote reads timed out](bug-pipelined_remote_reads_time_out.md) | Current |
| [A small pipeline filled the disks of all replicas](bug-pipelined_stores_fill_all_disks.md) | Current |
| [A stopping leader made no handoff to followers with slow disks](bug-planned_stop_skips_handoff_to_slow_disks.md) | Current |
| [A polling loop over several shards missed entries](bug-poll_across_shards_misses_entries.md) | Current |
| [The probes allowed the stop of the last serving voter](bug-probes_allow_stop_of_last_serving_voter.md) | Current |
| [A connection that publishes and unsubscribes gets ever later replies](bug-publish_and_unsubscribe_delay_connection_without_bound.md) | Current |
| [PUBLISH discarded accepted messages on a slow link](bug-publish_drops_accepted_messages_on_slow_link.md) | Current |
| [PUBLISH counted a subscriber that had just left](bug-publish_overtakes_unsubscribe.md) | Current |
| [Messages were lost for as long as one link was cut](bug-published_messages_lost_while_one_link_is_cut.md) | Current |
| [A quarantined replica's id selected a replica of a later shard](bug-quarantine_id_selects_later_incarnation.md) | Current |
| [A quarantined replica became the leader, or the source of a running copy](bug-quarantined_replica_leads_or_is_copied.md) | Current |
| [Reading ahead executed entries that the work limit skips](bug-read_ahead_executes_skipped_entries.md) | Current |
| [Reads added a learner on a full disk](bug-reads_add_learner_on_full_disk.md) | Current |
| [`/readyz` ignored a voter that still merged its spool](bug-readyz_ignores_spool_merge.md) | Current |
| [`/readyz` missed shards in creation](bug-readyz_misses_shards_in_creation.md) | Current |
| [/readyz released the last copy of a shard](bug-readyz_releases_last_copy.md) | Current |
| [`/readyz` released the source of an unfinished recovery](bug-readyz_releases_recovery_source.md) | Current |
| [A rebooted voter waited for a stopped learner](bug-rebooted_voter_waits_for_stopped_learner.md) | Current |
| [`sunkv recover` discarded the orphan of an unnamed voter](bug-recover_discards_orphan_of_unnamed_voter.md) | Current |
| [The refusal of `shard recover --archive` gave wrong advice](bug-recover_from_archive_gives_wrong_advice.md) | Current |
| [`sunkv recover` ignored a rollback wait of the catalog](bug-recover_ignores_catalog_rollback_wait.md) | Current |
| [`sunkv recover` left replaced witnesses in force](bug-recover_leaves_replaced_witnesses.md) | Current |
| [Recovery missed nodes that had asked another member to join](bug-recover_misses_joining_nodes.md) | Current |
| [`sunkv recover` reported success during a rollback wait](bug-recover_reports_success_during_rollback_wait.md) | Current |
| [`sunkv recover` deleted a newer archive without `--force`](bug-recover_without_force_deletes_newer_archive.md) | Current |
| [`sunkv recover` gave up a silent voter without `--force`](bug-recover_without_force_skips_silent_voter.md) | Current |
| [A recovery preferred a damaged voter to an intact learner](bug-recovery_copies_damage.md) | Current |
| [A recovery fenced a shard that had regained its quorum](bug-recovery_fences_shard_with_regained_quorum.md) | Current |
| [A repeated recovery denied that a copy exists](bug-recovery_forgets_predecessor.md) | Current |
| [After an accepted loss, a recovery ignored the newest copy](bug-recovery_ignores_copy_after_accepted_loss.md) | Current |
| [A recovery loaded a voter that returned during its fence without comparing it](bug-recovery_loads_uncompared_late_source.md) | Current |
| [A recovery plan misdated a retained copy](bug-recovery_plan_misdates_retained_copy.md) | Current |
| [Recovery preferred an uncommitted log to a committed copy](bug-recovery_prefers_uncommitted_log.md) | Current |
| [Recovery built on a quarantined replica](bug-recovery_reads_quarantined_replica.md) | Current |
| [A recreated stream repeated its ids after a small correction](bug-recreated_stream_repeats_ids_after_small_correction.md) | Current |
| [A rejected replica returned as a reader](bug-rejected_replica_returns_as_reader.md) | Current |
| [Leaders ignored a region that most regions could not hear](bug-relay_rule_ignores_mostly_cut_region.md) | Current |
| [Removing a lost node left two regions](bug-remove_lost_node_leaves_two_regions.md) | Current |
| [A removed hint stayed in force](bug-removed_hint_stays_in_force.md) | Current |
| [A removed node archived every shard](bug-removed_node_archives_every_shard.md) | Current |
| [A renewal by root changed the owner of the files](bug-renewal_changes_owner_of_certificate_files.md) | Current |
| [A renewal restored a replaced admin password](bug-renewal_restores_old_admin_password.md) | Current |
| [A repair waited for a full disk](bug-repair_waits_for_full_disk.md) | Current |
| [A repeated write reported "not applied" although it was](bug-repeat_with_token_reports_not_applied.md) | Current |
| [Repeated catch-ups filled a follower's disk](bug-repeated_catch_ups_fill_follower_disk.md) | Current |
| [A repeated `shard create` failed for a name with inherited regions](bug-repeated_create_refuses_inherited_regions.md) | Current |
| [A repeated init formed a second cluster](bug-repeated_init_forms_second_cluster.md) | Current |
| [A leader that was paused again and again kept its role](bug-repeatedly_paused_leader_keeps_role.md) | Current |
| [Replaced witnesses blocked a returning node](bug-replaced_witnesses_block_returning_node.md) | Current |
| [RESET overtook a PUBLISH](bug-reset_overtakes_publish.md) | Current |
| [A restart before joining blocked repair](bug-restart_before_join_blocks_repair.md) | Current |
| [A restart lost the hints that a new node had taken over](bug-restart_loses_transferred_hints.md) | Current |
| [A restart took the records of a failed sync for durable](bug-restart_trusts_failed_sync.md) | Current |
| [A restarted removed node did not exit after a recovery](bug-restarted_removed_node_never_exits.md) | Current |
| [Restarted voters served a recovered shard](bug-restarted_voters_serve_recovered_shard.md) | Current |
| [`restore --cancel` left most names unavailable](bug-restore_cancel_leaves_names_unavailable.md) | Current |
| [A half-restored shard without a quorum could not be restored](bug-restore_cannot_continue_after_lost_quorum.md) | Current |
| [A continued restore ignored `--regions`](bug-restore_ignores_regions_when_continued.md) | Current |
| [On a slow link, a restore of large values timed out, and live writes failed](bug-restore_of_large_values_times_out.md) | Current |
| [A restored shard kept a future time](bug-restored_shard_keeps_future_time.md) | Current |
| [A restriction deleted the last copy of a write](bug-restrict_deletes_last_copy.md) | Current |
| [`shard restrict --wait` waited for a superseded shard](bug-restrict_waits_for_superseded_shard.md) | Current |
| [A returning node kept its replica of a restricted shard](bug-restriction_misses_returning_replica.md) | Current |
| [A resumed node applied writes that their clients had repeated elsewhere](bug-resumed_node_replays_acknowledged_write.md) | Current |
| [A resumed load mixed a quarantined and an intact replica](bug-resumed_recovery_mixes_sources.md) | Current |
| [An interrupted recovery could not use a newer copy](bug-resumed_recovery_refuses_newer_copy.md) | Current |
| [A retained copy revived a dropped name](bug-retained_copy_revives_dropped_name.md) | Current |
| [A returning voter reverses `shard check --keep`](bug-returning_voter_reverses_keep.md) | Current |
| [A reused notice sequence hid a drop](bug-reused_notice_sequence_hides_drop.md) | Current |
| [Two restored voters ignored an intact learner](bug-rollback_of_two_voters_ignores_learner.md) | Current |
| [A rollback wait outlives the recovery of its shard](bug-rollback_wait_outlives_recovered_shard.md) | Current |
| [A connection that published to its rooms before leaving them got ever later replies](bug-room_changes_delay_connection_without_bound.md) | Current |
| [A salvage under writes overflowed a node's stack](bug-salvage_crashes_node.md) | Current |
| [A salvage from a lagging voter omitted a restriction](bug-salvage_ignores_restriction.md) | Current |
| [A salvage omitted the source of an unfinished recovery](bug-salvage_omits_fenced_shard.md) | Current |
| [A salvage could not save a shard that was being written](bug-salvage_omits_written_shard.md) | Current |
| [A salvage replaced a backup by a dropped shard](bug-salvage_replaces_backup_with_dropped_shard.md) | Current |
| [A salvage replaced a complete backup by a subset](bug-salvage_replaces_complete_backup.md) | Current |
| [A scenario clock without origins broke the overview](bug-scenario_clock_without_origins_breaks_overview.md) | Current |
| [An unrelated delayed node kept a slow leader in its role](bug-second_delayed_node_keeps_slow_leader.md) | Current |
| [A second pause hid the first from connections in the listener's queue](bug-second_pause_hides_first_from_queued_connections.md) | Current |
| [A second WATCH hides a lost one](bug-second_watch_hides_lost_watch.md) | Current |
| [A shard recovery fenced its shard and then stalled in a rollback wait](bug-shard_recovery_stalls_during_rollback_wait.md) | Current |
| [A shard kept a future time after all clocks were corrected](bug-shard_time_stays_ahead.md) | Current |
| [A shared tail returned an entry that its client had seen deleted](bug-shared_tail_returns_deleted_entry.md) | Current |
| [A shutdown can take longer than 20 s](bug-shutdown_exceeds_20_seconds.md) | Current |
| [A pause of 0.8 s reordered the writes of an ioredis Cluster](bug-slot_map_names_substitute_before_pause_limit.md) | Current |
| [A leader with a slow disk kept its role](bug-slow_disk_leader_keeps_role.md) | Current |
| [A slow leader with one cut link kept its role](bug-slow_leader_with_cut_link_keeps_role.md) | Current |
| [No handoff crossed a slow link](bug-slow_link_blocks_handoff.md) | Current |
| [One slow link turned a graceful stop into a failover](bug-slow_link_fails_graceful_stop.md) | Current |
| [Writes used a slow link although a relay was faster](bug-slow_link_gets_no_write_relay.md) | Current |
| [Reads of a busy key failed behind a slow leader](bug-slow_reader_cannot_read_written_key.md) | Current |
| [One pipeline of slow reads blocked a node's large writes](bug-slow_reads_hold_input_permit.md) | Current |
| [Small backlogs of many shards filled a follower's disk](bug-small_backlogs_fill_follower_disk.md) | Current |
| [A small disk starves shards that have no replica on it](bug-small_disk_starves_unrelated_shard.md) | Current |
| [Small `ONCE` blocks with a read are refused on empty disks](bug-small_once_blocks_with_read_are_refused.md) | Current |
| [A small `STORE` command delayed writes in a mass expiry](bug-small_store_command_stalls_writes_in_mass_expiry.md) | Current |
| [Socket.IO lost the broadcasts to rooms with braces](bug-socket_io_loses_rooms_with_braces.md) | Current |
| [Socket.IO's Streams adapter missed its first broadcast](bug-socket_io_streams_adapter_loses_first_broadcast.md) | Current |
| [A stream consumer that fell 8 MiB behind never continued](bug-socket_io_streams_adapter_stops_at_reply_limit.md) | Current |
| [The merge of a spool filled the disk](bug-spool_merge_fills_disk.md) | Current |
| [SRANDMEMBER repeated its reply within a millisecond](bug-srandmember_repeats_within_millisecond.md) | Current |
| [An outdated check quarantined a repaired shard](bug-stale_check_quarantines_repaired_shard.md) | Current |
| [A returning replica never learned of its removal](bug-stale_replica_blocks_readyz.md) | Current |
| [Connections that stalled inside MULTI kept the buffer budget](bug-stalled_blocks_hold_buffer_budget.md) | Current |
| [Stalled blocks kept the client buffers](bug-stalled_blocks_keep_buffer_budget.md) | Current |
| [A stalled disk blocked the watchdog](bug-stalled_disk_blocks_watchdog.md) | Current |
| [A stalled disk kept its contacts open](bug-stalled_disk_keeps_contact_open.md) | Current |
| [A read from a stalled disk ignored its deadline](bug-stalled_disk_read_ignores_deadline.md) | Current |
| [Stalled requests without a password blocked the admin port](bug-stalled_requests_block_admin_port.md) | Current |
| [A spool that did not fit kept its node below the reserve](bug-stalled_spool_blocks_writes.md) | Current |
| [A standalone ioredis client got MOVED for WATCH](bug-standalone_ioredis_cannot_watch.md) | Current |
| [A standalone ioredis client got MOVED after another node's restart](bug-standalone_ioredis_gets_moved_after_peer_restart.md) | Current |
| [A standalone ioredis client with RESP2 got MOVED for WATCH](bug-standalone_ioredis_is_classified_as_cluster.md) | Current |
| [The policy static-readers ignored the daily move limits](bug-static_readers_exceeds_move_limits.md) | Current |
| [`status` omitted a removed node that stayed for its archive](bug-status_omits_removed_node.md) | Current |
| [An ioredis `Cluster` gets shard messages twice if a node stops just after a join](bug-stop_after_join_repeats_shard_messages.md) | Current |
| [Stored replies of SET with GET filled all disks](bug-stored_set_replies_fill_all_disks.md) | Current |
| [A slight overload of a link was found late](bug-storm_queue_at_one_sender.md) | Current |
| [A connection that subscribed and published got ever later replies](bug-subscribe_and_publish_delay_connection_without_bound.md) | Current |
| [A subscription waited behind a published message](bug-subscribe_waits_behind_published_message.md) | Current |
| [A burst of subscriptions stalled its node](bug-subscription_burst_stalls_node.md) | Current |
| [An ioredis `Cluster` misses shard messages while several nodes join](bug-successive_joins_lose_shard_messages.md) | Current |
| [A successor had only one vote of a weighted witness](bug-successor_has_one_vote_of_weighted_witness.md) | Current |
| [A former voter clears a restored disk, and a write is lost](bug-successor_without_orphans_clears_rolled_back_disk.md) | Current |
| [A suspected leader behind a slow link got no relay](bug-suspected_slow_leader_gets_no_relay.md) | Current |
| [A suspended application applied a write twice](bug-suspended_go_client_applies_write_twice.md) | Current |
| [Swapped data directories raised no warning](bug-swapped_disks_raise_no_warning.md) | Current |
| [A tail failed at its second interruption](bug-tail_fails_at_second_interruption.md) | Current |
| [TailStream never caught up on a slow link](bug-tail_stream_never_catches_up_on_slow_link.md) | Current |
| [TailStream reported a false trim](bug-tail_stream_reports_false_trim.md) | Current |
| [A blocked read stayed at a reader without a lease](bug-tail_waits_at_reader_without_lease.md) | Current |
| [Tombstones kept deleted members on the disk](bug-tombstones_keep_deleted_members.md) | Current |
| [A false TRIMMED error after XDEL and a trim](bug-trimmed_error_names_deleted_entry.md) | Current |
| [A node that was cut from two slot owners created no shard](bug-two_cut_links_block_shard_creation.md) | Current |
| [Two silent witnesses stopped shards with a quorum](bug-two_silent_witnesses_stop_quorum.md) | Current |
| [An unanswered drop check revived a dropped shard](bug-unanswered_drop_check_revives_shard.md) | Current |
| [The tails of an unavailable shard delayed those of healthy ones](bug-unavailable_shard_delays_other_tails.md) | Current |
| [An unavailable shard sent the Go client back to an isolated region](bug-unavailable_shard_returns_go_client_to_isolated_region.md) | Current |
| [A voter that had never been checked counted as rebooted](bug-unchecked_voter_counts_as_rebooted.md) | Current |
| [Cluster clients stayed at a node that no member could dial](bug-undialable_node_is_admitted.md) | Current |
| [Four regions of unequal size blocked a reboot](bug-uneven_regions_still_block_reboot.md) | Current |
| [An unfinished recovery hid an archive](bug-unfinished_recovery_hides_archive.md) | Current |
| [A restart left the seal of a segment unsynced](bug-unsynced_seal_prevents_restart.md) | Current |
| [The upgrade applied an old drop to a live shard](bug-upgrade_applies_old_drop_to_live_shard.md) | Current |
| [An upgrade changed an error reply that ONCE stores](bug-upgrade_changes_stored_once_reply.md) | Current |
| [Deleted keys return from a retained copy after the upgrade](bug-upgrade_check_misses_retained_copy.md) | Current |
| [The upgrade replayed a drop that an accepted loss had discarded](bug-upgrade_replays_discarded_drop.md) | Current |
| [Keys that were deleted during the migration from format 2 returned](bug-upgrade_resurrects_deleted_keys.md) | Current |
| [Successors that a release had admitted announced no fence](bug-upgraded_successors_announce_no_fence.md) | Current |
| [A waiver after a crash loop made an intact node take a new id](bug-waiver_after_crash_loop_abandons_intact_node.md) | Current |
| [A shard refused every retry of a block for a minute](bug-watch_mark_refuses_blocks_for_a_minute.md) | Current |
| [WATCH missed a key that was deleted and created again](bug-watch_misses_recreated_key.md) | Current |
| [A write flood starved maintenance](bug-write_flood_starves_maintenance.md) | Current |
| [Writes of many keys stalled beside idle tails](bug-write_of_many_keys_stalls_beside_idle_tails.md) | Current |
| [A write overtook a PUBLISH that waited for an unsubscription](bug-write_overtakes_publish_after_unsubscribe.md) | Current |
| [XTAIL took effect after its reply and after later commands](bug-xtail_takes_effect_after_later_write.md) | Current |
