# Bugs

`go test ./test/docs -update` generates this index from each entry's title and status.

## Open

| Area | Entry | Status |
| --- | --- | --- |
| backup | [The schedule of a cloned cluster writes the newest backup of the original's destination](backup/clone_of_all_disks_writes_newest_backup.md) | partly fixed |
| backup | [Retention deleted the backup of another cluster's restore](backup/r42_retention_deletes_backup_of_other_restore.md) | partly fixed |
| backup | [With an unresponsive store, a job took one timeout per shard](backup/retry_timeout_grows_with_shard_count.md) | partly fixed |
| backup | [A rollback of all disks resumed a canceled retention](backup/rollback_of_all_disks_resumes_retention.md) | partly fixed |
| blocking-reads | [XREAD BLOCK from $ returns an entry from before the call](blocking-reads/r47_xread_returns_entry_from_before_call.md) | partly fixed |
| checksums | [A replica serves a lost or outdated record until something scans it](checksums/replica_serves_undetected_damage.md) | partly fixed |
| checksums | [A cache resumes with damaged changes of version 5](checksums/unhashed_changes_reach_caches.md) | open |
| checksums | [A wrong result that matches the record sum can reach all nodes](checksums/wrong_apply_is_copied.md) | open |
| clients | [Cluster clients multiply DBSIZE by the region's number of nodes](clients/cluster_clients_multiply_dbsize.md) | partly fixed |
| clients | [A stalled first write takes effect late if two nodes' cluster times differ](clients/first_write_relies_on_cluster_time.md) | open |
| clients | [After a reload of HAProxy, the earlier sessions of a silent node never end](clients/haproxy_reload_keeps_sessions_of_silent_node.md) | partly fixed |
| clients | [A reconnect runs a block without its WATCH](clients/r32_reconnect_loses_watch.md) | partly fixed |
| clients | [A new regional address reorders the commands of cluster clients](clients/r91_new_regional_address_reorders_commands.md) | open |
| clocks | [Bounded clocks do not shorten the waits at a leased cache](clocks/cache_ignores_visibility_times.md) | open |
| clocks | [A fast clock expired keys early while regions were down](clocks/fast_clock_expires_keys_early.md) | partly fixed |
| clocks | [A monotonic clock beyond the lease margin causes a stale read](clocks/r36_clock_rate_exceeds_lease_margin.md) | partly fixed |
| clocks | [With bounded clocks, an error below the link delay causes stale reads](clocks/r37_clock_error_below_link_delay.md) | open |
| clocks | [Two silent nodes keep a restarted cluster without cluster time](clocks/two_silent_nodes_block_cluster_time.md) | partly fixed |
| commands | [One old pending entry made XAUTOCLAIM scan all acknowledged ones](commands/old_pending_entry_stalls_shard.md) | partly fixed |
| commands | [A pop with ONCE never got a reply that needed over 1.8 s of a link](commands/once_pop_loses_elements_on_slow_link.md) | partly fixed |
| commands | [A ONCE block is applied again after 10 minutes, or after a forced drop](commands/r40_once_token_ends_with_retention_or_drop.md) | partly fixed |
| commands | [A failover loses a non-blocking pop of go-redis or Jedis](commands/resending_libraries_lose_unresolved_pops.md) | partly fixed |
| disk-space | [A shard stops if its quorum needs a full follower that lacks large writes](disk-space/full_follower_cannot_catch_up.md) | partly fixed |
| drops | [Records that are never collected, and two small delays](drops/drop_records_accumulate.md) | partly fixed |
| operations | [A stopping leader made no handoff to followers with slow disks](operations/planned_stop_skips_handoff_to_slow_disks.md) | partly fixed |
| operations | [A repeated init formed a second cluster](operations/repeated_init_forms_second_cluster.md) | partly fixed |
| overload | [Without `link_mbit_s`, an arrival's forwarded reads failed](overload/arrival_on_unknown_links_fails_reads.md) | partly fixed |
| overload | [A block of a bulk load was refused for over 10 s](overload/bulk_load_starves_single_blocks.md) | partly fixed |
| overload | [Overload spreads to other shards](overload/overload_spreads_to_other_shards.md) | partly fixed |
| overload | [A region that returned under load congested slow links](overload/returning_region_sustains_lease_expiries.md) | partly fixed |
| overload | [A GET to an idle node takes more CPU time than in 3fe0432](overload/single_connection_get_costs_more.md) | open |
| overload | [A backlog fills a link of unknown capacity, and delays a failover](overload/unpaced_backlog_delays_failover.md) | open |
| placement | [Copies raise the latency of live writes](placement/copies_raise_write_latency.md) | partly fixed |
| placement | [Two voters in one location can hold the only copies of a write](placement/r44_two_voters_share_a_location.md) | partly fixed |
| placement | [Copies miss their targets in the first seconds after a link halves](placement/storm_misses_targets_after_link_halves.md) | partly fixed |
| pubsub | [Successful scripts lose their messages beyond 32 MiB of held ones](pubsub/held_messages_overflow.md) | partly fixed |
| recovery | [A delayed node prolongs the reconciliation after an accepted loss](recovery/delayed_node_prolongs_reconciliation.md) | open |
| recovery | [A new shard that loses two disks blocks its name](recovery/new_shard_loses_two_disks.md) | partly fixed |
| recovery | [A recovery of the catalog brings back a deleted user](recovery/recovery_revives_deleted_user.md) | partly fixed |
| recovery | [Unreachable voters outlive a recovery](recovery/unreachable_voters_outlive_recovery.md) | partly fixed |
| replication | [A delayed former leader serves its clients late](replication/delayed_former_leader_resumes_late.md) | partly fixed |
| replication | [Voters with a slow link or slow disks elected no leader](replication/delayed_voter_elects_no_leader.md) | partly fixed |
| replication | [Without each region's second node, no first node can restart](replication/failed_second_nodes_block_restart_of_first_nodes.md) | partly fixed |
| replication | [With syncs of 0.35 s, a failover never restored writes](replication/r18_slow_syncs_stop_writes.md) | partly fixed |
| replication | [Writes wait over 5 s for the resync of a returned voter](replication/returned_voter_resync_blocks_writes.md) | partly fixed |
| replication | [A split during a voter swap stops the shard](replication/split_during_voter_swap_stops_shard.md) | partly fixed |
| rollback | [Two intact voters wait for a silent node](rollback/intact_voters_wait_for_silent_node.md) | open |
| rollback | [A partition hid a follower's rollback](rollback/partitioned_follower_hides_rollback.md) | partly fixed |
| rollback | [Rollbacks that equal a restart](rollback/rollback_equals_restart.md) | partly fixed |
| rollback | [Unnamed nodes served writes whose loss was accepted](rollback/unnamed_nodes_serve_after_accepted_loss.md) | partly fixed |
| rollback | [In four regions, a restart waits without one region and one counterpart](rollback/weighted_witnesses_block_restart.md) | open |
| rollback | [Witnesses count colocated regions separately](rollback/witnesses_count_colocated_regions.md) | open |
| routing | [Concurrent creations miss the bound after the catalog's failover](routing/creations_queue_after_catalog_failover.md) | open |
| routing | [A first write takes over 5 s if the catalog's leader keeps pausing](routing/pausing_catalog_leader_delays_first_write.md) | partly fixed |
| security | [A recovery and a restore undid a restriction that followed the newest backup](security/recovery_forgets_restriction_after_backup.md) | partly fixed |
| security | [A restricted shard's earlier layers stayed in the main backup destination](security/restricted_shard_stays_in_main_backup_destination.md) | partly fixed |
| storage | [Copies stalled and reads took seconds beyond the cache](storage/copies_stall_reads_beyond_cache.md) | partly fixed |
| storage | [Large writes delay small ones in a mass expiry](storage/large_writes_stall_writes_in_mass_expiry.md) | open |
| storage | [A spool that did not fit kept its node below the reserve](storage/stalled_spool_blocks_writes.md) | partly fixed |

## Closed

### backup

- [The advised forced drop of a lost shard made retention delete its last backup](backup/advised_forced_drop_deletes_last_backup.md)
- [After `shard check --keep`, no backup of the shard restored](backup/backup_after_accepted_damage_cannot_be_restored.md)
- [After a region's removal, a restricted shard did not restore](backup/backup_after_region_removal_cannot_be_restored.md)
- [The id of a quarantined replica saved its rebuilt records](backup/backup_archive_saves_rebuilt_replica.md)
- [A backup during a move omitted the shard's regions](backup/backup_during_move_loses_allowed_regions.md)
- [A backup during a replacement lacked earlier writes](backup/backup_during_replacement_omits_writes.md)
- [A backup extended a history that a rollback had discarded](backup/backup_extends_discarded_history.md)
- [`sunkv_backup_failed` returned to 0 without a successful backup](backup/backup_failure_metric_clears_after_checks.md)
- [A backup never ended if one access to its directory blocked](backup/backup_hangs_on_unresponsive_directory.md)
- [A schedule kept its retention after a loss that left no sign in the base](backup/backup_misses_loss_without_sign.md)
- [A backup of large values delayed live writes](backup/backup_of_large_values_delays_writes.md)
- [On a slow link, a backup missed shards with large values](backup/backup_of_large_values_times_out.md)
- [A backup at a new leader omitted acknowledged writes](backup/backup_omits_acknowledged_write.md)
- [A backup omitted the hints of a lost node](backup/backup_omits_hints_of_lost_node.md)
- [A backup read the history that an accepted loss had discarded](backup/backup_reads_discarded_history.md)
- [A backup through a node without the key was not encrypted](backup/backup_through_keyless_node_is_unencrypted.md)
- [A backup without a listing replaced the last good file](backup/backup_without_listing_replaces_file.md)
- [A canceled restore job still replaced its shard](backup/canceled_restore_job_continues.md)
- [A canceled restore decides the regions of the next one](backup/cancelled_restore_keeps_its_regions.md)
- [A catalog recovery deleted the schedule of backups silently](backup/catalog_recovery_deletes_backup_schedule.md)
- [A job ran again after a catalog recovery, and overwrote its complete backup](backup/catalog_recovery_overwrites_complete_backup.md)
- [A catalog recovery resumed a canceled replacement](backup/catalog_recovery_resumes_canceled_replacement.md)
- [A catalog recovery brought back a deleted schedule, which deleted all backups](backup/catalog_recovery_revives_schedule_and_deletes_backups.md)
- [A changed index or a lost tombstone made a complete backup unrestorable](backup/changed_index_makes_backup_unrestorable.md)
- [A throttled check slowed a restore twentyfold](backup/check_and_restore_share_rate_limit.md)
- [A schedule that was set after an accepted loss was suspended by its own first backup](backup/confirmed_schedule_is_suspended_again.md)
- [A delayed summary listed a deleted backup as complete](backup/delayed_summary_lists_deleted_backup.md)
- [A drop left the incoming shard of a running replacement](backup/drop_leaves_incoming_shard.md)
- [A schedule with --full kept its retention after an accepted loss](backup/full_backup_misses_accepted_loss.md)
- [A scan for changes ignored `--max-rate`](backup/incremental_backup_ignores_rate_limit.md)
- [An incremental backup from a replica with a lost record was complete](backup/incremental_backup_omits_lost_record.md)
- [A restore of one shard deleted the lease of a failed restore](backup/inspection_deletes_lease_of_failed_restore.md)
- [`restore --as` made a concurrent backup incomplete](backup/inspection_makes_backup_incomplete.md)
- [A trailing slash in the URL left regional layers forever](backup/keep_leaks_restricted_layers_after_other_url.md)
- [A restore failed if its coordinator lacked the key](backup/keyless_coordinator_fails_restore.md)
- [An error with the status 200 ended a listing](backup/listing_error_with_status_200_restores_old_backup.md)
- [A backup with a manifest above 1 GiB would have been complete and unreadable](backup/oversized_manifest_is_complete.md)
- [An oversized reply of ONCE broke the backups of its shard](backup/oversized_once_reply_breaks_backup.md)
- [An earlier release restored a newer backup, and lost lists](backup/previous_release_restores_newer_backup.md)
- [Retention deleted the last restorable backup in favor of damaged ones](backup/r41_complete_backup_cannot_be_restored.md)
- [A write right after `restore --no-wait` created an empty shard](backup/r43_write_before_reservation_hides_backup.md)
- [A salvage without the catalog revived a dropped shard, and omitted allowed regions](backup/r58_salvage_misses_drop_and_regions.md)
- [A restore waited 30 s for a lost permit](backup/r71_restore_waits_for_lost_permit.md)
- [A shard above 460 GB made every backup to S3 incomplete](backup/r72_large_shard_exceeds_part_count.md)
- [After a recovery, the same replacement ran a second time](backup/recovered_shard_is_replaced_twice.md)
- [A recovery reserved the incoming name of an interrupted replacement](backup/recovery_blocks_interrupted_replacement.md)
- [A refused restore claimed to have reserved a live shard's name](backup/refused_restore_claims_reservation.md)
- [The outage of one region's destination left a backup without any shard](backup/region_store_outage_fails_all_shards.md)
- [A renewal restored a replaced admin password](backup/renewal_restores_old_admin_password.md)
- [An abandoned replacement job still took the live shard back in time](backup/replace_job_ignores_drop_of_incoming.md)
- [A replacement job brought back a dropped shard](backup/replace_job_revives_dropped_shard.md)
- [A replacement gave its archive the name of a restored one](backup/replacement_overwrites_restored_archive_name.md)
- [`restore --as` ignored a restriction that followed the backup](backup/restore_as_ignores_later_restriction.md)
- [`restore --as` used the regions of an unrelated, dropped shard](backup/restore_as_inherits_other_shards_regions.md)
- [`restore --cancel` left most names unavailable](backup/restore_cancel_leaves_names_unavailable.md)
- [A half-restored shard without a quorum could not be restored](backup/restore_cannot_continue_after_lost_quorum.md)
- [A restore from a file gave up in an overload that it had caused](backup/restore_gives_up_in_its_own_overload.md)
- [A continued restore ignored `--regions`](backup/restore_ignores_regions_when_continued.md)
- [A restore job loaded shards while other names were not reserved](backup/restore_job_leaves_names_unreserved.md)
- [A restore job brought back a dropped shard](backup/restore_job_recreates_dropped_shard.md)
- [A restore of large values takes the voters beyond their memory limit](backup/restore_of_large_values_exceeds_memory_limit.md)
- [On a slow link, a restore of large values timed out, and live writes failed](backup/restore_of_large_values_times_out.md)
- [A check or a restore of many layers exceeded the node's memory limit](backup/restore_of_many_layers_exceeds_memory_limit.md)
- [Saved users could not log in while a restore was loading](backup/restore_refuses_logins_of_admitted_clients.md)
- [A restore replaced an archive's own restriction](backup/restore_replaces_archive_restriction.md)
- [A restore waited 30 s for a follower that had failed](backup/restore_waits_for_failed_follower.md)
- [A restored shard kept a future time](backup/restored_shard_keeps_future_time.md)
- [A restriction or a drop missed an archive that a restore had only reserved](backup/restriction_misses_reserved_archive.md)
- [Retention deleted a backup whose restore the cluster had accepted](backup/retention_deletes_backup_being_restored.md)
- [Retention in a copied destination deleted the original's regional layers](backup/retention_deletes_regional_layers_of_copied_destination.md)
- [Retention deleted a backup whose restore had just begun in another cluster](backup/retention_misses_late_lease.md)
- [One incomplete listing made retention destroy all earlier backups](backup/retention_trusts_incomplete_listing.md)
- [No backup started while `--keep` verified one](backup/retention_verification_blocks_backups.md)
- [The verification before a deletion slowed a restore](backup/retention_verification_throttles_restore.md)
- [A rollback of all disks resumed a canceled restore](backup/rollback_of_all_disks_resumes_restore.md)
- [The S3 client made seven wrong assumptions about the service](backup/s3_client_misreads_service.md)
- [A salvage under writes overflowed a node's stack](backup/salvage_crashes_node.md)
- [A salvage from a lagging voter omitted a restriction](backup/salvage_ignores_restriction.md)
- [A salvage omitted the source of an unfinished recovery](backup/salvage_omits_fenced_shard.md)
- [A salvage could not save a shard that was being written](backup/salvage_omits_written_shard.md)
- [A salvage saved the replaced data under the live name](backup/salvage_prefers_copy_of_replaced_shard.md)
- [A salvage replaced a backup by a dropped shard](backup/salvage_replaces_backup_with_dropped_shard.md)
- [A salvage replaced a complete backup by a subset](backup/salvage_replaces_complete_backup.md)
- [The schedule stopped after cluster time had been ahead](backup/schedule_stops_after_clock_correction.md)
- [An interrupted backup blocked its source's other exports](backup/stalled_backup_blocks_other_exports.md)
- [One stalled listing hung a backup job and its schedule](backup/stalled_listing_hangs_backup_schedule.md)
- [Two clusters backed up to one destination, and one deleted the backup of the other](backup/two_clusters_share_destination.md)
- [A backup to an unmounted region destination was complete](backup/unmounted_region_destination_reports_complete.md)
- [The upgrade ended jobs and suspended retention for a loss that was long past](backup/upgrade_suspends_backup_retention.md)

### blocking-reads

- [A blocked read let a write run that had waited in a pause](blocking-reads/blocked_read_clears_pause_mark.md)
- [XREAD BLOCK failed in an ordinary failover](blocking-reads/blocked_read_fails_in_short_failover.md)
- [A closed connection with a blocked read was never released](blocking-reads/blocked_read_leaks_connection.md)
- [A blocked read missed an entry that was added and deleted between two renewals](blocking-reads/blocked_read_misses_deleted_entry.md)
- [A blocked read outlasted the refusal of paused input](blocking-reads/blocked_read_outlasts_pause_window.md)
- [A blocked read returned null although entries were acknowledged within its timeout](blocking-reads/blocked_read_returns_stale_null.md)
- [Blocked reads took gigabytes outside the buffer budget](blocking-reads/blocked_reads_bypass_buffer_budget.md)
- [Blocked reads missed an entry once their results exceeded 4 MiB](blocking-reads/blocked_reads_miss_entry_beyond_task_output.md)
- [Blocked reads of over 128 streams made a shard's writes time out](blocking-reads/blocked_reads_of_129_streams_stall_writes.md)
- [A blocking read of many streams failed at every attempt](blocking-reads/blocking_read_of_many_streams_never_advances.md)
- [Blocked reads at a leased cache blocked the node's event loop](blocking-reads/cache_blocked_reads_block_event_loop.md)
- [A deferred read missed an entry of its second stream](blocking-reads/deferred_read_misses_entry_of_second_stream.md)
- [Ended tails counted against the node's limit](blocking-reads/ended_tails_hold_wait_limit.md)
- [Expired blocked reads filled their replica's limit](blocking-reads/expired_blocked_reads_fill_read_limit.md)
- [Idle stream waits blocked their shard](blocking-reads/idle_stream_waits_block_shard.md)
- [A lost reply delayed a tail by 30 s](blocking-reads/lost_reply_delays_tail.md)
- [A short failover ended tens of thousands of waits](blocking-reads/many_tails_fail_in_failover.md)
- [A polling loop over several shards missed entries](blocking-reads/poll_across_shards_misses_entries.md)
- [Scripts with undeclared keys time out beside idle tails](blocking-reads/scripts_stall_beside_idle_tails.md)
- [A shared tail returned an entry that its client had seen deleted](blocking-reads/shared_tail_returns_deleted_entry.md)
- [A stream reader skips entries after a restore](blocking-reads/stream_reader_skips_entries_after_restore.md)
- [A tail failed at its second interruption](blocking-reads/tail_fails_at_second_interruption.md)
- [TailStream never caught up on a slow link](blocking-reads/tail_stream_never_catches_up_on_slow_link.md)
- [TailStream reported a false trim](blocking-reads/tail_stream_reports_false_trim.md)
- [A blocked read stayed at a reader without a lease](blocking-reads/tail_waits_at_reader_without_lease.md)
- [A false TRIMMED error after XDEL and a trim](blocking-reads/trimmed_error_names_deleted_entry.md)
- [The tails of an unavailable shard delayed those of healthy ones](blocking-reads/unavailable_shard_delays_other_tails.md)
- [Gigabytes of woken reads stall their shard's writes](blocking-reads/woken_reads_stall_shard_writes.md)
- [Writes of many keys stalled beside idle tails](blocking-reads/write_of_many_keys_stalls_beside_idle_tails.md)
- [XTAIL took effect after its reply and after later commands](blocking-reads/xtail_takes_effect_after_later_write.md)

### checksums

- [A background check reverses `--keep` of a learner](checksums/background_check_reverses_kept_learner.md)
- [A backup omitted a shard that a damaged catalog replica had lost](checksums/backup_omits_shards_of_damaged_catalog.md)
- [A backup could open a state that had just read damage](checksums/backup_snapshot_ignores_read_damage.md)
- [A catch-up gave a damaged replica a second vote](checksums/catch_up_copies_damage.md)
- [One changed bit in a change index made a resumed cache lose a key](checksums/changed_change_index_deletes_cached_key.md)
- [A record with a changed header was served as a missing key](checksums/changed_header_reads_as_missing_key.md)
- [One changed bit in a record's index made a resumed cache serve an overwritten value](checksums/changed_index_makes_cache_stale.md)
- [A changed tombstone made a replica useless as a source](checksums/changed_tombstone_blocks_copies.md)
- [A check repairs nothing across a cut link](checksums/check_cannot_quarantine_across_cut_link.md)
- [A check reported "equal" beside a damaged learner that it had not reached](checksums/check_ignores_silent_quarantined_learner.md)
- [A repeated check forgot which replica was confirmed](checksums/check_quarantines_confirmed_voter.md)
- [Unrelated damage hid the conflict between an archive and its shard](checksums/damaged_archive_hides_conflict.md)
- [Damage in an archive or in the leader stopped a shard with intact replicas](checksums/damaged_archive_stops_intact_shard.md)
- [A damaged learner stopped three intact voters](checksums/damaged_learner_stops_intact_voters.md)
- [A write that read a damaged record crashed its node at every start](checksums/damaged_record_crashes_node_forever.md)
- [A damaged voter verified a learner against two quarantined voters](checksums/damaged_sole_voter_verifies_learner.md)
- [A delta spread the effect of a damaged record](checksums/delta_spreads_derived_damage.md)
- [A failure just after a move left a shard unverified forever](checksums/failure_after_move_disables_rebuild.md)
- [An interrupted check could not be repeated](checksums/interrupted_check_cannot_be_repeated.md)
- [A blocked rebuild was blamed on disk space](checksums/keep_blames_disk_for_silent_voter.md)
- [`--keep` cannot replace a kept replica that is lost](checksums/keep_cannot_replace_lost_kept_replica.md)
- [`shard check --keep` failed its second rebuild](checksums/keep_fails_second_rebuild.md)
- [A stalled scan made a check outvote an intact replica](checksums/late_scan_outvotes_intact_replica.md)
- [One damaged voter and an ordinary move stopped a shard](checksums/move_beside_damaged_voter_stops_shard.md)
- [A move gave a damaged replica a second vote](checksums/move_gives_damaged_replica_second_vote.md)
- [A new learner reverses `--keep`](checksums/new_learner_reverses_keep.md)
- [A bug in one command would have quarantined all replicas of its shard](checksums/panic_quarantines_all_replicas.md)
- [The return of a voter reads the whole shard on every member](checksums/promotion_reads_whole_shard.md)
- [Each promotion that needed a scan waited 3 s for the lost voter](checksums/promotion_waits_for_lost_voter.md)
- [A quarantined replica's id selected a replica of a later shard](checksums/quarantine_id_selects_later_incarnation.md)
- [A quarantined replica became the leader, or the source of a running copy](checksums/quarantined_replica_leads_or_is_copied.md)
- [A recovery accepted a tombstone that no entry explains](checksums/recovery_accepts_false_tombstone.md)
- [A recovery preferred a damaged voter to an intact learner](checksums/recovery_copies_damage.md)
- [Recovery built on a quarantined replica](checksums/recovery_reads_quarantined_replica.md)
- [A repair made copied damage the trusted state](checksums/repair_verifies_copied_damage.md)
- [A resuming cache got a record that failed its hash](checksums/resumed_cache_serves_damaged_record.md)
- [A retained copy keeps damage that a check has repaired](checksums/retained_copy_keeps_repaired_damage.md)
- [A returning voter reverses `shard check --keep`](checksums/returning_voter_reverses_keep.md)
- [An outdated check quarantined a repaired shard](checksums/stale_check_quarantines_repaired_shard.md)
- [Nothing named the shards that stay unverified](checksums/status_omits_unverified_shards.md)
- [An unverified voter blocks the repair of another](checksums/unverified_voter_blocks_repair.md)
- [A full spool without a record sum overwrote the intact voter](checksums/upgrade_spool_overwrites_intact_voter.md)

### clients

- [A blocked read kept the memory of its watched keys](clients/blocked_read_with_watch_keeps_buffer_budget.md)
- [BullMQ fails every job once removeOnComplete meets 20,000 surplus jobs](clients/bullmq_completion_exceeds_script_limit.md)
- [BullMQ stored successful jobs as failed after an outage of over 4.5 s](clients/bullmq_fails_successful_jobs_after_longer_outage.md)
- [BullMQ stores successful jobs as failed after a short partition](clients/bullmq_fails_successful_jobs_in_partition.md)
- [A planned restart makes BullMQ store successful jobs as failed](clients/bullmq_fails_successful_jobs_in_planned_restart.md)
- [With the guide's Celery module, a chord's callback ran with no results](clients/celery_chord_callback_gets_empty_results.md)
- [A Celery chord never finished if a task returned 1 KB](clients/celery_chord_hangs_on_result_above_one_kib.md)
- [With the guide's Celery backend, a group's get() fails in an outage](clients/celery_group_get_fails_in_outage.md)
- [A Celery task with a result above 2 MiB stays PENDING forever](clients/celery_loses_result_above_two_mib.md)
- [A planned restart makes Celery lose accepted tasks](clients/celery_loses_tasks_in_planned_restart.md)
- [The guide's configuration of Celery ignores rediss://](clients/celery_recipe_drops_tls.md)
- [With the guide's Celery module, the state RETRY overwrote a result](clients/celery_retry_overwrites_result.md)
- [With the guide's Celery transport, a task near the size limit ends its worker](clients/celery_task_near_limit_ends_workers.md)
- [Idle Celery workers exit in a failover](clients/celery_workers_exit_in_failover.md)
- [channels_redis delivered nothing to a group of 20 users](clients/channels_redis_fails_for_groups_of_twenty.md)
- [Django's channels_redis loses a connected user's messages whenever other users disconnect](clients/channels_redis_loses_messages_when_users_leave.md)
- [Django Channels reorders the messages of a synchronous sender](clients/channels_sync_sender_reorders_messages.md)
- [The chat event stream missed a post that followed its 200](clients/chat_event_stream_misses_later_post.md)
- [Accepted posts made the chat history fail](clients/chat_history_exceeds_reply_limit.md)
- [The chat event stream sent `reset` at every reconnection](clients/chat_reset_event_repeats_forever.md)
- [The chat example skips trimmed events after a start in an empty workspace](clients/chat_resumption_from_zero_omits_reset.md)
- [An ioredis Cluster's fetches failed the blocks of standalone clients on its host](clients/cluster_client_fails_standalone_blocks_on_its_host.md)
- [Cluster clients lost their WATCH when a node returned](clients/cluster_clients_lose_watch_when_node_returns.md)
- [A write with an extended deadline overtakes later ones after a pause](clients/extended_write_overtakes_after_pause.md)
- [A failed WATCH aborted an unrelated block on a pooled connection](clients/failed_watch_aborts_unrelated_pooled_block.md)
- [A failed WATCH hid the stored reply of ONCE](clients/failed_watch_hides_once_reply.md)
- [The Go client's blocking pops gave up 10 s after their timeout](clients/go_blocking_pop_gives_up_after_10_s.md)
- [A blocked `XRead` stayed at a paused node](clients/go_client_blocked_xread_never_fails_over.md)
- [After `Do("subscribe")`, commands got the replies of others](clients/go_client_do_subscribe_shifts_replies.md)
- [The Go client did not try its region's other nodes](clients/go_client_ignores_discovered_nodes.md)
- [The Go client kept closed TLS connections](clients/go_client_keeps_closed_tls_connections.md)
- [One node's timeout moved publishers away from a working node](clients/go_client_leaves_healthy_node_after_other_timeout.md)
- [The Go client left a healthy region after a canceled call](clients/go_client_leaves_healthy_region_after_cancel.md)
- [The Go client refused a block whose first key was read-only](clients/go_client_needs_write_access_to_read_key.md)
- [The Go client never left a silent region](clients/go_client_never_leaves_silent_region.md)
- [A missing key hid a failed write of its pipeline](clients/go_client_null_reply_hides_failed_write.md)
- [The Go client opened twice `PoolSize` connections](clients/go_client_opens_twice_pool_size.md)
- [`Scan` in a pipeline missed that pipeline's writes](clients/go_client_pipeline_runs_scan_out_of_order.md)
- [One publisher's messages arrived out of order](clients/go_client_reorders_published_messages.md)
- [An applied block returned a plain error](clients/go_client_reports_applied_block_as_failed.md)
- [The Go client reported an applied script as not applied](clients/go_client_reports_applied_script_as_unavailable.md)
- [The Go client reports an applied ACL SETUSER as not applied](clients/go_client_reports_applied_setuser_as_unavailable.md)
- [The Go client retried a local error for 20 s](clients/go_client_retries_small_buffer.md)
- [With short contexts, the Go client never left a silent node](clients/go_client_short_deadline_never_fails_over.md)
- [With short contexts, the Go client stayed in an isolated region](clients/go_client_short_deadline_stays_in_isolated_region.md)
- [The Go client takes a timeout for a closed connection](clients/go_client_takes_timeout_for_disconnect.md)
- [With TLS, the Go client lost a message after a node's restart](clients/go_client_with_tls_loses_message_after_restart.md)
- [With a token, the Go client reported a false condition as an unknown outcome](clients/go_failed_condition_with_token_is_unknown.md)
- [One forbidden tail ended all tails of a Go client](clients/go_forbidden_tail_ends_other_tails.md)
- [A Go client's message overtook that of its earlier block](clients/go_message_overtakes_message_of_block.md)
- [The Go client's subscriptions and messages stay at an isolated node](clients/go_messages_stay_at_isolated_node.md)
- [The Go client's pipeline ran a script without keys out of order](clients/go_pipeline_reorders_keyless_script.md)
- [A publishing Go client stayed in an isolated region](clients/go_publish_keeps_client_in_isolated_region.md)
- [A Go client that only published never left an isolated region](clients/go_publisher_stays_in_isolated_region.md)
- [A go-redis ClusterClient stays at a silent node for a minute](clients/go_redis_cluster_stays_at_dead_node.md)
- [Revoking one channel ended all channels of a Go subscription](clients/go_revoked_channel_ends_permitted_subscriptions.md)
- [A subscription alternated between two paused nodes](clients/go_subscription_cycles_between_silent_nodes.md)
- [A Go subscription that fails over to a full node never resumes](clients/go_subscription_ends_silently_at_full_node.md)
- [A subscription lost messages without an error](clients/go_subscription_fails_over_without_error.md)
- [A subscription lost all its channels at a failover](clients/go_subscription_loses_all_channels_at_failover.md)
- [A Go subscription never leaves a node that refuses its login](clients/go_subscription_of_named_user_stays_at_cut_off_node.md)
- [A Go subscription of a restricted user never left an isolated region](clients/go_subscription_of_restricted_user_stays_in_isolated_region.md)
- [A subscription got messages twice after a failover](clients/go_subscription_repeats_messages_after_failover.md)
- [A Go subscription stayed in an isolated region](clients/go_subscription_stays_in_isolated_region.md)
- [A Go subscription that has failed over never leaves an isolated region](clients/go_subscription_stays_in_isolated_second_region.md)
- [A Go subscription whose user lacks TIME leaves an isolated region late](clients/go_subscription_without_time_permission_stays_isolated.md)
- [A tail of large entries ended after a failover](clients/go_tail_of_large_entries_ends_after_failover.md)
- [Behind HAProxy with TLS, a paused node's write overwrites a later one](clients/haproxy_tls_check_lets_paused_write_overtake.md)
- [Held writes were reordered across a slot change](clients/held_writes_reorder_across_slot_change.md)
- [Hocuspocus loses one of two edits that are saved in two regions within half a second](clients/hocuspocus_discards_concurrent_edit.md)
- [Hocuspocus silently discards the edits of documents that are closed during a failover](clients/hocuspocus_discards_edits_in_failover.md)
- [An idle ioredis Cluster fails its next commands after its master has restarted](clients/idle_ioredis_cluster_fails_after_planned_restart.md)
- [ioredis overwrote a write after its idle connection was closed](clients/idle_watch_is_closed_and_ioredis_overwrites.md)
- [An import copied the outdated data of a disconnected replica](clients/import_accepts_disconnected_replica.md)
- [An import's check makes a source with noeviction refuse writes](clients/import_check_makes_source_refuse_writes.md)
- [An import gave a changed small hash a state that it never had](clients/import_drops_fields_of_changed_hash.md)
- [An import made its source evict keys, and reported success](clients/import_evicts_source_keys.md)
- [An import's check makes a source with compact values evict keys](clients/import_evicts_source_with_compact_values.md)
- [An import cannot read a full Redis 7.0](clients/import_fails_on_full_source.md)
- [A large sorted set could not be imported](clients/import_fails_on_large_sorted_set.md)
- [An import left a hash visible in part, and never finished](clients/import_leaves_partial_hash.md)
- [An import succeeds although a shard was replaced during its run](clients/import_misses_shard_replaced_during_run.md)
- [An import omitted unchanged keys after a restart of its source](clients/import_omits_keys_after_source_restart.md)
- [An import raised a stream's last id, and reported success](clients/import_raises_last_id_of_stream.md)
- [A resumed import omitted the keys of a shard that was dropped meanwhile](clients/import_resumes_into_replaced_shard.md)
- [ioredis 5 closes its new connection 5 s after a restart](clients/ioredis5_closes_connection_after_planned_restart.md)
- [Commands of ioredis 5 hang after a restart](clients/ioredis_5_commands_hang_after_planned_restart.md)
- [An ioredis 5 Cluster gets retained shard messages twice](clients/ioredis_5_gets_retained_shard_messages_twice.md)
- [An ioredis 5 Cluster misses shard messages when a node returns](clients/ioredis_5_misses_shard_messages_when_node_returns.md)
- [An ioredis 5 Cluster gets no shard message after its only address was unreachable](clients/ioredis_5_shard_subscriber_stops_after_address_outage.md)
- [An SSUBSCRIBE of ioredis 5 hangs long after a node has returned](clients/ioredis_5_subscribe_hangs_after_retention.md)
- [Nodes refused an ioredis Cluster's awaited commands during a rolling restart](clients/ioredis_cluster_awaited_commands_refused_after_moved.md)
- [An ioredis Cluster got shard messages twice](clients/ioredis_cluster_gets_shard_messages_twice.md)
- [An ioredis Cluster could keep a stale slot map](clients/ioredis_cluster_keeps_stale_slot_map.md)
- [An ioredis `Cluster` loses its `WATCH` if a crashed node restarts at once](clients/ioredis_cluster_loses_watch_after_fast_restart.md)
- [An ioredis Cluster loses its WATCH after a late fetch of the map](clients/ioredis_cluster_loses_watch_after_late_map_refresh.md)
- [An ioredis Cluster's blocks ran without their WATCH while a node was stopped](clients/ioredis_cluster_loses_watch_in_planned_restart.md)
- [A cluster client lost the WATCH of a key without a hash tag](clients/ioredis_cluster_loses_watch_of_untagged_key.md)
- [A cluster client lost its WATCH when a node was added](clients/ioredis_cluster_loses_watch_when_node_is_added.md)
- [An ioredis Cluster lost its WATCH when its region's only node restarted](clients/ioredis_cluster_loses_watch_when_only_node_restarts.md)
- [An ioredis Cluster missed shard messages when a node was added](clients/ioredis_cluster_misses_shard_messages_when_node_is_added.md)
- [An ioredis Cluster reordered writes after a node stopped](clients/ioredis_cluster_reorders_writes_after_node_stops.md)
- [ioredis repeated a write after a later one](clients/ioredis_cluster_reorders_writes_after_tryagain.md)
- [The UNWATCH of an ioredis Cluster misses its node](clients/ioredis_cluster_unwatch_misses_its_node.md)
- [A quiet ioredis client's write survived a pause](clients/ioredis_quiet_cluster_write_survives_pause.md)
- [An isolated node became the only node of cluster clients](clients/isolated_node_captures_cluster_clients.md)
- [A leftover WATCH caused CROSSSLOT after a slot change](clients/leftover_watch_causes_crossslot.md)
- [A misrouted WATCH refuses the blocks of standalone clients](clients/misrouted_watch_refuses_standalone_blocks.md)
- [A redirected read ran after a later write](clients/moved_read_runs_after_later_write.md)
- [New standalone connections could run no block for a minute](clients/new_standalone_connections_cannot_run_blocks.md)
- [Adding a node failed the blocked reads of node-redis](clients/node_redis_blocked_read_fails_when_node_is_added.md)
- [A node-redis cluster got messages twice after a pause of its node](clients/node_redis_cluster_gets_messages_twice_after_pause.md)
- [A node-redis cluster misses shard messages when their slot moves](clients/node_redis_cluster_misses_shard_messages_when_node_returns.md)
- [node-redis ignored a node's second failure](clients/node_redis_ignores_repeated_slot_change.md)
- [A resumed node overwrote later writes of node-redis](clients/node_redis_reorders_writes_after_short_pause.md)
- [A second WATCH of node-redis hides a lost one](clients/node_redis_second_watch_hides_lost_watch.md)
- [An open WATCH fails the first block of new cluster clients](clients/open_watch_fails_new_cluster_clients.md)
- [A peer's restart refuses a standalone client's held writes](clients/peer_restart_refuses_held_standalone_writes.md)
- [An import overwrites a client's acknowledged write](clients/r92_import_overwrites_client_write.md)
- [An ioredis Cluster that reconnects loses its WATCH](clients/reconnecting_ioredis_cluster_loses_watch.md)
- [A redis-py cluster's blocks stay at a dead node](clients/redis_py_cluster_blocks_stay_at_dead_node.md)
- [redis-py's cluster pipeline applies a write twice](clients/redis_py_cluster_pipeline_applies_write_twice.md)
- [redis-py's transaction() applies a write twice with the guide's configuration](clients/redis_py_transaction_applies_twice.md)
- [A resumed import creates a dropped shard in the wrong region](clients/resumed_import_ignores_home_of_dropped_shard.md)
- [A resumed import from a resynchronized replica prints no warning](clients/resumed_import_misses_resynchronized_replica.md)
- [A resumed import counted a skipped key as imported](clients/resumed_import_reports_skipped_key_as_imported.md)
- [A resumed import keeps a partial hash after its shard was dropped](clients/resumed_import_trusts_receipt_of_partial_key.md)
- [With scaleReads, a read of an ioredis Cluster overtakes its write after a node stops](clients/scale_reads_overtake_writes_after_node_stops.md)
- [A second WATCH hides a lost one](clients/second_watch_hides_lost_watch.md)
- [XREAD BLOCK of ioredis fails in a failover](clients/shared_xread_block_fails_in_failover.md)
- [Sidekiq lost every failed job above 1 KiB](clients/sidekiq_loses_failed_jobs_above_one_kib.md)
- [A pause of 0.8 s reordered the writes of an ioredis Cluster](clients/slot_map_names_substitute_before_pause_limit.md)
- [The guide's recipe for large documents exceeds the work limit from about 16 MiB](clients/snapshot_recipe_exceeds_work_limit.md)
- [Socket.IO lost a room that a user left and joined again at once](clients/socket_io_loses_room_after_quick_rejoin.md)
- [Socket.IO lost the broadcasts to rooms with braces](clients/socket_io_loses_rooms_with_braces.md)
- [The guide's Socket.IO adapter loses a quiet server's broadcasts](clients/socket_io_quiet_server_misses_broadcasts.md)
- [The guide's Socket.IO adapter recovers a client across trimmed broadcasts](clients/socket_io_recovers_across_trimmed_gap.md)
- [Socket.IO reports a connection as recovered, although it has lost broadcasts](clients/socket_io_recovery_loses_broadcasts.md)
- [A recovered Socket.IO client misses changes of its rooms](clients/socket_io_recovery_misses_room_changes.md)
- [A Socket.IO client needs 25 to 41 s to reconnect while another region broadcasts](clients/socket_io_recovery_stalls_beside_broadcasts.md)
- [Socket.IO repeated broadcasts after a node's crash](clients/socket_io_repeats_broadcasts_after_crash.md)
- [A Socket.IO server exited during a failover](clients/socket_io_server_exits_in_failover.md)
- [Socket.IO's Redis Streams adapter loses broadcasts](clients/socket_io_streams_adapter_loses_broadcasts.md)
- [Socket.IO's Streams adapter missed its first broadcast](clients/socket_io_streams_adapter_loses_first_broadcast.md)
- [A stream consumer that fell 8 MiB behind never continued](clients/socket_io_streams_adapter_stops_at_reply_limit.md)
- [A stable cluster refuses a standalone client's held writes](clients/stable_cluster_refuses_held_standalone_writes.md)
- [Standalone clients are delayed and refused when another node restarts](clients/standalone_clients_fail_when_peer_restarts.md)
- [A standalone ioredis client got MOVED for WATCH](clients/standalone_ioredis_cannot_watch.md)
- [A standalone ioredis client got MOVED after another node's restart](clients/standalone_ioredis_gets_moved_after_peer_restart.md)
- [A standalone ioredis client with RESP2 got MOVED for WATCH](clients/standalone_ioredis_is_classified_as_cluster.md)
- [A standalone ioredis client is refused because of its own WATCH](clients/standalone_ioredis_refused_by_own_watch.md)
- [A suspended application applied a write twice](clients/suspended_go_client_applies_write_twice.md)
- [An unavailable shard sent the Go client back to an isolated region](clients/unavailable_shard_returns_go_client_to_isolated_region.md)
- [An ioredis Cluster without a library name keeps losing WATCH after a restart](clients/unnamed_ioredis_cluster_routes_randomly.md)
- [A shard refused every retry of a block for a minute](clients/watch_mark_refuses_blocks_for_a_minute.md)
- [WATCH missed a key that was deleted and created again](clients/watch_misses_recreated_key.md)
- [After a partition, the write of a closed session overwrites its client's later write](clients/write_of_closed_session_overtakes_after_partition.md)

### clocks

- [After an outage of its time server, a node no longer notices that `chronyd` is stale](clocks/chronyd_outage_disables_staleness_check.md)
- [A cold start adopted the time of half of the regions](clocks/cold_start_adopts_time_of_half_the_regions.md)
- [Wrong clocks on a few nodes moved cluster time](clocks/few_wrong_nodes_move_cluster_time.md)
- [The clocks of one location moved cluster time](clocks/one_location_moves_cluster_time.md)
- [One region and half of another set a wrong cluster time](clocks/one_wrong_region_sets_cluster_time.md)
- [A recreated stream repeated its ids after a small correction](clocks/recreated_stream_repeats_ids_after_small_correction.md)
- [A shard kept a future time after all clocks were corrected](clocks/shard_time_stays_ahead.md)
- [A wrong clock behind a delayed link started up to 1 s off](clocks/wrong_clock_behind_delayed_link.md)

### commands

- [The command that follows a refusal after a pause is refused too](commands/answer_to_refusal_counts_as_paused_input.md)
- [After UNKNOWN, a BLMOVE worker does not find its job](commands/blmove_recovery_misses_job.md)
- [A block continued after a refusal at the work limit](commands/block_continues_after_work_limit.md)
- [A block deleted the elements that its reply could not hold](commands/block_removes_elements_after_refused_read.md)
- [Waiters of one node are served out of their order of arrival](commands/blocked_pops_run_out_of_arrival_order.md)
- [Bursts of costly writes made a remote pop fail](commands/bursts_of_costly_writes_starve_pops.md)
- [A busy connection refused writes without end after a pause](commands/busy_connection_refuses_writes_after_pause.md)
- [A closing connection was reset during the reply to a pop](commands/close_resets_unsent_reply_to_pop.md)
- [A closed or killed connection keeps popping](commands/closed_connection_keeps_popping.md)
- [Costly scripts stop all pops of their shard](commands/costly_writes_starve_pops.md)
- [A waiter that disconnects behind pipelined input takes an element](commands/disconnect_behind_pipelined_input_loses_element.md)
- [After an evicted session, a pop waits only a second for a large element](commands/evicted_session_loses_large_pop.md)
- [Full client buffers discard popped elements](commands/full_client_buffers_discard_popped_elements.md)
- [Waiting consumers of a group get large entries one at a time](commands/group_waiters_receive_large_entries_serially.md)
- [A partition of over a minute loses the element of a pop](commands/idle_session_loses_result_of_pop.md)
- [Large pops in two shards throttled the small pops of a third](commands/large_pops_throttle_other_shards.md)
- [Local pops of large elements make a distant region's writes fail](commands/local_pops_starve_remote_writes.md)
- [Local reads waited for writes to other fields](commands/local_reads_wait_for_other_fields.md)
- [Lost attempts of pops fill the write window of a link](commands/lost_pop_attempts_block_link.md)
- [Pops whose results are gone block their shard's pops for a minute](commands/lost_pop_results_block_shard.md)
- [A move of its shard loses the element of an unresolved pop](commands/move_loses_result_of_pop.md)
- [`ONCE` blocks with a collection read are refused](commands/once_blocks_with_reads_are_refused.md)
- [A node's pause loses a pop in flight, although its client is connected](commands/pause_loses_pop_in_flight.md)
- [Unread replies of pipelined pops exceed the memory limit](commands/pipelined_pops_exceed_memory_limit.md)
- [A planned stop loses the elements of pipelined pops](commands/planned_stop_loses_pipelined_pops.md)
- [A slow commit loses large pops that follow small ones](commands/polled_queue_loses_large_pops.md)
- [Some forms of a pop are not detected, and lose their element](commands/pop_forms_lose_elements.md)
- [Pops lose elements whose replies miss the deadline](commands/r33_blocking_pop_loses_elements_without_fault.md)
- [A stream that one block created twice repeated its generated id](commands/r46_recreated_stream_repeats_id.md)
- [A recreated stream started below the ids that a script had generated](commands/recreated_stream_starts_below_script_ids.md)
- [A repeated write reported "not applied" although it was](commands/repeat_with_token_reports_not_applied.md)
- [A ONCE block is applied twice across restore --replace](commands/replacement_discards_once_tokens.md)
- [A resumed node applied writes that their clients had repeated elsewhere](commands/resumed_node_replays_acknowledged_write.md)
- [An identical ONCE block with SCRIPT EXISTS got EXECABORT](commands/script_exists_changes_once_fingerprint.md)
- [A second pause hid the first from connections in the listener's queue](commands/second_pause_hides_first_from_queued_connections.md)
- [At the size limit, the repeat of an applied ONCE block got "not applied"](commands/size_limit_hides_once_reply.md)
- [A client that read under 0.35 Mbit/s lost the result of a pop](commands/slow_client_loses_result_of_pop.md)
- [A pop of 4 MB on 0.25 Mbit/s never returned](commands/slow_link_aborts_result_of_pop.md)
- [Pops whose replies need over a minute of a slow link hang, or lose their elements](commands/slow_link_never_delivers_popped_elements.md)
- [Small `ONCE` blocks with a read are refused on empty disks](commands/small_once_blocks_with_read_are_refused.md)
- [Small writes evict the result of an unresolved pop](commands/small_writes_evict_result_of_pop.md)
- [SRANDMEMBER repeated its reply within a millisecond](commands/srandmember_repeats_within_millisecond.md)
- [A pop whose node has no session in the shard is repeated forever](commands/stale_base_repeats_pop_forever.md)
- [One stalled waiter stops the deliveries to all waiters of its key](commands/stalled_waiter_blocks_other_waiters.md)
- [At the size limit, a pop with a lost attempt never ends](commands/unresolved_pop_blocks_deletions_of_full_shard.md)
- [Unresolved pops hold client buffers and admission for a whole outage](commands/unresolved_pops_hold_client_buffers.md)
- [XREADGROUP built replies of 23 MB](commands/xreadgroup_exceeds_reply_limit.md)

### disk-space

- [Deleting large sets filled a nearly full disk](disk-space/deleted_members_fill_disk.md)
- [EXPIRE filled a disk below its reserve](disk-space/expire_fills_disk_below_reserve.md)
- [A follower on a full disk never got deletions](disk-space/full_follower_never_gets_deletions.md)
- [A follower with a full disk never rejoined its quorum](disk-space/full_follower_never_rejoins_quorum.md)
- [A follower with a full disk refused its quorum beside a cut link](disk-space/full_follower_refuses_quorum_across_cut_link.md)
- [Each handoff admitted writes beyond the size limit](disk-space/handoff_admits_writes_beyond_size_limit.md)
- [An idle store could keep the space of a deleted range](disk-space/idle_store_keeps_deleted_range.md)
- [A large import filled the disk](disk-space/import_passes_disk_reserve.md)
- [The write-ahead log alone used up the disk reserve](disk-space/log_alone_exhausts_disk_reserve.md)
- [Bursts of maintenance filled the disks](disk-space/maintenance_bursts_fill_disk.md)
- [A follower's missed writes filled its disk](disk-space/missed_writes_fill_follower_disk.md)
- [Stored replies and other metadata passed the disk reserve](disk-space/once_replies_bypass_disk_reserve.md)
- [A small pipeline filled the disks of all replicas](disk-space/pipelined_stores_fill_all_disks.md)
- [Reads added a learner on a full disk](disk-space/reads_add_learner_on_full_disk.md)
- [Reads of small shards filled a node's disk beyond its reserve](disk-space/reads_fill_disk_with_learners.md)
- [Shards returned to a small disk after their repair had avoided it](disk-space/repair_beside_small_disk_stops_writes.md)
- [A repair waited for a full disk](disk-space/repair_waits_for_full_disk.md)
- [Repeated catch-ups filled a follower's disk](disk-space/repeated_catch_ups_fill_follower_disk.md)
- [Small backlogs of many shards filled a follower's disk](disk-space/small_backlogs_fill_follower_disk.md)
- [A small disk starves shards that have no replica on it](disk-space/small_disk_starves_unrelated_shard.md)
- [The merge of a spool filled the disk](disk-space/spool_merge_fills_disk.md)
- [Stored replies of SET with GET filled all disks](disk-space/stored_set_replies_fill_all_disks.md)

### drops

- [After a replacement, delete-archive did not find a listed archive](drops/archive_of_replaced_shard_cannot_be_deleted.md)
- [A background check kept other shards' dropped values on disk](drops/background_scan_delays_erasure.md)
- [A backup of another shard kept a dropped shard's values in the files](drops/backup_of_other_shard_delays_erasure.md)
- [A retained copy from before a replacement was never deleted](drops/copy_of_replaced_shard_is_never_deleted.md)
- [A drop missed superseded replicas on nodes that were down](drops/drop_misses_superseded_replica.md)
- [A drop deleted nothing for minutes while other notices were pending](drops/drop_starves_behind_restrictions.md)
- [A dropped name kept a removed region without saying so](drops/dropped_name_keeps_removed_region.md)
- [A dropped shard served with a recreated voter](drops/dropped_shard_serves_with_recreated_voter.md)
- [A dropped shard served because its drop had no notice](drops/dropped_shard_serves_without_notice.md)
- [The first write after a drop timed out in a distant region](drops/first_write_after_drop_times_out.md)
- [An interrupted forced drop blocked its name](drops/interrupted_forced_drop_blocks_name.md)
- [An old drop deleted a later shard's hints](drops/old_drop_deletes_successor_hints.md)
- [An orphan from before a replacement blocked its repair](drops/orphan_of_replaced_shard_blocks_repair.md)
- [A restriction deleted the last copy of a write](drops/restrict_deletes_last_copy.md)
- [`shard restrict --wait` waited for a superseded shard](drops/restrict_waits_for_superseded_shard.md)
- [A restriction left data on an excluded node that was down](drops/restriction_leaves_archive_on_returning_node.md)
- [A returning node kept its replica of a restricted shard](drops/restriction_misses_returning_replica.md)
- [Busy caches kept a drop or a restriction from committing](drops/resubscriptions_block_drop_and_restriction.md)
- [A retained copy revived a dropped name](drops/retained_copy_revives_dropped_name.md)
- [A reused notice sequence hid a drop](drops/reused_notice_sequence_hides_drop.md)
- [A replica that had missed a replacement blocked /readyz](drops/stale_replica_of_replaced_shard_blocks_readyz.md)
- [An unanswered drop check revived a dropped shard](drops/unanswered_drop_check_revives_shard.md)

### operations

- [A large region got no slot owners back after a canceled removal](operations/canceled_removal_leaves_large_region_without_owners.md)
- [A low change limit cut the handoffs of a shutdown](operations/change_limit_cuts_shutdown_handoffs.md)
- [Changed addresses never spread](operations/changed_addresses_never_spread.md)
- [The dashboard's busiest shards omitted one that every region reads](operations/dashboard_ranks_pairs_of_shard_and_region.md)
- [One delayed region kept all restarted nodes from being ready](operations/delayed_region_delays_readiness.md)
- [A pinned shard that a cut link had displaced was shown as settled](operations/displaced_pin_shown_as_settled.md)
- [A draining region was reported as down](operations/draining_region_reported_down.md)
- [A graceful stop failed a request that created a shard](operations/graceful_stop_fails_creation.md)
- [Init hung after a restart](operations/init_hangs_after_restart.md)
- [An invalid cursor got status 503](operations/invalid_cursor_is_retryable.md)
- [An isolated node reported that it served](operations/isolated_node_reports_serving.md)
- [An isolated node returned to its load balancer](operations/isolated_node_returns_to_load_balancer.md)
- [A removed node exited with the last copy of a write](operations/node_remove_discards_last_copy.md)
- [`node remove` kept waiting after its removal was cancelled](operations/node_remove_hangs_after_new_id.md)
- [The store's budget of open files left some out](operations/open_file_budget.md)
- [With one cut link, backup and drop failed for shards that the same node served](operations/operator_commands_fail_on_one_cut_link.md)
- [The package did not install if only the group `sunkv` existed](operations/package_fails_with_existing_group.md)
- [Canceling one node's removal blocked the removal of its region's other nodes](operations/partial_cancel_blocks_removal.md)
- [A paused node was reserved without a check](operations/paused_node_gets_reservation.md)
- [The most peers of a node depended on random node ids and on short pauses](operations/peer_count_depends_on_node_ids.md)
- [Reads before a write in a pipeline counted as writes](operations/pipelined_reads_count_as_writes.md)
- [The probes allowed the stop of the last serving voter](operations/probes_allow_stop_of_last_serving_voter.md)
- [`/readyz` ignored the shards of a failed node](operations/readyz_ignores_failed_node.md)
- [`/readyz` ignored a voter that still merged its spool](operations/readyz_ignores_spool_merge.md)
- [`/readyz` missed shards in creation](operations/readyz_misses_shards_in_creation.md)
- [/readyz released the last copy of a shard](operations/readyz_releases_last_copy.md)
- [The removal of a region that a restricted shard needs never ended](operations/region_removal_waits_for_restricted_shard.md)
- [A removal gave up the disk of a node that failed at its start](operations/region_remove_gives_up_failed_node.md)
- [A release ended another tool's reservation](operations/release_ends_other_reservation.md)
- [A removal that ended beside a failed node left the cluster in need of an accepted loss](operations/removal_beside_failed_node_needs_accepted_loss.md)
- [The removal of a live node beside a reboot counted as an accepted loss](operations/removal_of_live_node_counts_as_accepted_loss.md)
- [Removing a lost node left two regions](operations/remove_lost_node_leaves_two_regions.md)
- [A restarted removed node did not exit after a recovery](operations/restarted_removed_node_never_exits.md)
- [A shutdown can take longer than 20 s](operations/shutdown_exceeds_20_seconds.md)
- [One slow link turned a graceful stop into a failover](operations/slow_link_fails_graceful_stop.md)
- [A returning replica never learned of its removal](operations/stale_replica_blocks_readyz.md)
- [With a stalled disk, a planned stop took over 20 s](operations/stalled_disk_delays_planned_stop.md)
- [Stalled requests without a password blocked the admin port](operations/stalled_requests_block_admin_port.md)
- [`status` and the dashboard advised a recovery behind a partition](operations/status_advises_recovery_behind_partition.md)
- [`status` omitted a removed node that stayed for its archive](operations/status_omits_removed_node.md)
- [Cluster clients stayed at a node that no member could dial](operations/undialable_node_is_admitted.md)
- [A voter swap made the removal of a region fail for lack of space](operations/voter_swap_refuses_region_removal.md)
- [Waiting reservations blocked those of other regions](operations/waiting_reservations_block_other_regions.md)

### overload

- [The pacing of a backlog delayed a failover](overload/backlog_pacing_delays_failover.md)
- [STORE commands of busy shards starved other shards](overload/busy_stores_starve_other_shards.md)
- [A cache behind a slow link stopped the home region's writes every 5 s](overload/cache_behind_slow_link_stalls_writes.md)
- [The fills of a leased cache made most forwarded reads fail](overload/cache_fills_starve_forwarded_reads.md)
- [The updates of leased caches saturated a link](overload/cache_updates_saturate_link.md)
- [One pipeline of costly commands stopped its shard's writes for minutes](overload/costly_entries_outlast_their_load.md)
- [Pipelined SUNIONSTORE commands blocked a shard for minutes](overload/costly_writes_block_shard_for_minutes.md)
- [A distant cache kept the write window at its minimum](overload/distant_cache_shrinks_write_window.md)
- [A flood hid the leader of a quiet shard](overload/flood_hides_leader_of_quiet_shard.md)
- [A flood of forwarded reads succeeded at a fifth of the link's capacity](overload/forwarded_read_flood_wastes_link.md)
- [The results of one pipeline blocked a link](overload/large_write_replies_block_link.md)
- [A large write starved other shards](overload/large_write_starves_other_shards.md)
- [Writes whose replies hold the largest values exceed a small memory limit](overload/largest_replies_exceed_memory_limit.md)
- [A learner's backlog on a slow link failed all requests of its region](overload/learner_backlog_stops_all_requests_of_region.md)
- [A mass arrival at small shards made 15% of the home region's writes fail](overload/mass_arrival_fails_writes_of_home_region.md)
- [A new learner's backlog flooded its link](overload/new_learner_backlog_floods_link.md)
- [With `link_mbit_s` far too high, a mass arrival still failed writes](overload/overstated_link_rate_defeats_message_budget.md)
- [Prefills took 30% of a busy link from live replication](overload/prefill_starves_live_replication.md)
- [Bursts of `PUBLISH` from several nodes were refused on an idle link](overload/publish_bursts_refused_on_idle_link.md)
- [Pushes to new caches ignored the load of their link](overload/pushes_use_budget_of_opposite_direction.md)
- [The failure of one node congested the links for as long as it was down](overload/r61_failure_of_one_node_congests_links.md)
- [Each refused client connection leaked a descriptor](overload/refused_connections_leak_descriptors.md)
- [Scripts that changed large values exceeded the memory limit](overload/script_writes_skip_memory_permit.md)
- [One pipeline of slow reads blocked a node's large writes](overload/slow_reads_hold_input_permit.md)
- [Connections that stalled inside MULTI kept the buffer budget](overload/stalled_blocks_hold_buffer_budget.md)
- [Stalled blocks kept the client buffers](overload/stalled_blocks_keep_buffer_budget.md)
- [Writes with large unread replies exceeded the memory bound](overload/unread_replies_exceed_memory_bound.md)
- [A flood of one shard slowed the repair of a region to one shard in two seconds](overload/write_flood_starves_region_repair.md)
- [Hints for users who never came made 30% of the home region's writes fail](overload/wrong_hints_fail_writes_of_home_region.md)

### placement

- [A brief suspicion stopped the repair of idle shards](placement/brief_pause_stops_repair.md)
- [The limit on copies delayed a catch-up that a quorum needed](placement/copy_limit_delays_quorum_catch_up.md)
- [A cut link moved all pinned shards at once, and writes timed out](placement/cut_link_moves_all_pinned_shards_at_once.md)
- [Counterparts that failed together were never declared lost](placement/failed_counterparts_are_never_lost.md)
- [The final pass of a shard with large entries started with too little credit](placement/final_pass_starts_with_little_credit.md)
- [A handoff discarded partial copies](placement/handoff_discards_partial_copies.md)
- [A hint that was added during a partition had no effect](placement/hint_added_in_partition_is_ignored.md)
- [An import of hints took a node beyond its memory limit](placement/hint_import_exceeds_memory_limit.md)
- [Listing hints blocked the event loop](placement/hint_list_blocks_event_loop.md)
- [An isolated location created a shard with colocated voters](placement/isolated_location_creates_colocated_voters.md)
- [An added node got no replica while one of three regions was lost](placement/lost_region_stops_slot_moves.md)
- [`max_copies` ignored existing learners](placement/max_copies_ignores_existing_learners.md)
- [The member limit blocked the repair of the catalog](placement/member_limit_blocks_catalog_repair.md)
- [A pin revoked the read lease of the region that was to lead](placement/pin_revokes_lease_of_next_leader.md)
- [Two voters handed a pinned shard to each other for ever](placement/pin_transfers_leadership_forever.md)
- [shard pin --wait returned before a reader had the shard](placement/pin_wait_returns_before_copy.md)
- [A removed hint stayed in force](placement/removed_hint_stays_in_force.md)
- [A restart before joining blocked repair](placement/restart_before_join_blocks_repair.md)
- [A restart lost the hints that a new node had taken over](placement/restart_loses_transferred_hints.md)
- [One returning node stopped its lost region's repair](placement/returning_node_stops_region_repair.md)
- [Slots moved away from a node with slow compactions, and later back](placement/slow_compaction_moves_slots.md)
- [The policy static-readers ignored the daily move limits](placement/static_readers_exceeds_move_limits.md)
- [A slight overload of a link was found late](placement/storm_queue_at_one_sender.md)

### pubsub

- [Writes and messages that alternate between shards are delayed without bound](pubsub/alternating_publishes_delay_writes_without_bound.md)
- [A successful block loses its messages whenever PUBLISH would be refused](pubsub/block_loses_message_without_directory.md)
- [The message of a block without keys precedes an earlier write](pubsub/block_message_precedes_pipelined_write.md)
- [PUBLISH reaches nobody just after a region gets slot owners again](pubsub/canceled_region_removal_loses_messages.md)
- [Celery's get() waits forever for a finished task](pubsub/celery_get_misses_finished_result.md)
- [A message just after an unconfirmed subscription is missed](pubsub/channels_pubsub_misses_message_after_join.md)
- [Commands overtook an earlier SUBSCRIBE](pubsub/commands_overtake_subscribe.md)
- [A restarted node confirmed a subscription that got no messages](pubsub/confirmed_subscription_misses_messages_after_restart.md)
- [A relay's crash loses the messages that it has acknowledged](pubsub/crashed_relay_loses_acknowledged_messages.md)
- [A cut link lost the messages of a third region](pubsub/cut_link_loses_messages_of_third_region.md)
- [A cut link within a region loses published messages](pubsub/cut_link_within_region_loses_messages.md)
- [Four cut links lost the messages on the fifth](pubsub/four_cut_links_lose_messages_on_intact_link.md)
- [A script's messages were lost if their lookup took over 25 s](pubsub/held_messages_expire_during_lookup.md)
- [A node confirmed subscriptions before it had joined](pubsub/joining_node_confirms_subscription.md)
- [A write overtook a PUBLISH that another shard delayed](pubsub/later_write_overtakes_publish.md)
- [The bypass of a cut link within a region flooded the links between regions](pubsub/local_bypass_floods_links_between_regions.md)
- [A long burst of writes and messages was held for over 4.5 s](pubsub/long_publish_burst_exceeds_hold_limit.md)
- [A node with many subscriptions stopped when another node restarted](pubsub/many_subscriptions_block_event_loop.md)
- [A script's message was lost if it matched over 16 MiB of patterns](pubsub/message_exceeds_size_of_patterns.md)
- [A pipelined PUBLISH is delivered before the write that it announces](pubsub/message_precedes_delayed_write.md)
- [Other clients' buffers disconnect a subscriber that reads](pubsub/other_clients_disconnect_reading_subscriber.md)
- [Overlapping pauses of a subscriber's node and its relay lose messages](pubsub/overlapping_pauses_lose_relayed_messages.md)
- [A script's messages were lost behind 15,000 costly patterns](pubsub/paged_queries_of_a_burst_all_time_out.md)
- [A partition of 9 to 10 s loses messages](pubsub/partition_below_ten_seconds_loses_messages.md)
- [A paused node published an outdated message](pubsub/paused_node_publishes_outdated_message.md)
- [A peer's failure put a node with many subscriptions into a livelock](pubsub/peer_restart_stalls_subscriber_node.md)
- [A pipelined PUBLISH made later writes fail](pubsub/pipelined_publish_fails_later_writes.md)
- [A planned stop loses the messages that wait for a silent relay](pubsub/planned_stop_abandons_silent_relay.md)
- [A planned stop lost a script's messages whose lookups outlasted it](pubsub/planned_stop_ends_slow_lookups.md)
- [A planned stop loses the messages that wait for a slow link](pubsub/planned_stop_loses_message_backlog.md)
- [A connection that publishes and unsubscribes gets ever later replies](pubsub/publish_and_unsubscribe_delay_connection_without_bound.md)
- [PUBLISH discarded accepted messages on a slow link](pubsub/publish_drops_accepted_messages_on_slow_link.md)
- [PUBLISH counted a subscriber that had just left](pubsub/publish_overtakes_unsubscribe.md)
- [Messages were lost for as long as one link was cut](pubsub/published_messages_lost_while_one_link_is_cut.md)
- [Publishers reached no remote subscriber after a region's only node restarted](pubsub/publishers_miss_subscribers_after_restart.md)
- [Reads between messages of two remote shards timed out](pubsub/reads_between_publishes_time_out.md)
- [RESET overtook a PUBLISH](pubsub/reset_overtakes_publish.md)
- [A restart loses messages while a subscriber's node is paused](pubsub/restart_beside_paused_subscriber_loses_messages.md)
- [A connection that subscribes again after publishing to the channel falls behind](pubsub/resubscriptions_delay_connection_without_bound.md)
- [Directories that return from a partition are empty, and count as complete](pubsub/returned_directories_lose_messages.md)
- [A ready node refuses PUBLISH while its region has no slot owners](pubsub/returned_node_refuses_publish.md)
- [A connection that published to its rooms before leaving them got ever later replies](pubsub/room_changes_delay_connection_without_bound.md)
- [A room's message succeeds although one of its shards has refused it](pubsub/room_message_succeeds_in_one_shard.md)
- [An outage of 5 s loses published messages](pubsub/short_pause_loses_published_messages.md)
- [The transfer of a large message makes later messages expire](pubsub/slow_large_message_expires_later_messages.md)
- [An ioredis `Cluster` gets shard messages twice if a node stops just after a join](pubsub/stop_after_join_repeats_shard_messages.md)
- [A connection that subscribed and published got ever later replies](pubsub/subscribe_and_publish_delay_connection_without_bound.md)
- [A subscription waited behind a published message](pubsub/subscribe_waits_behind_published_message.md)
- [A burst of subscriptions stalled its node](pubsub/subscription_burst_stalls_node.md)
- [An ioredis `Cluster` misses shard messages while several nodes join](pubsub/successive_joins_lose_shard_messages.md)
- [UNSUBSCRIBE overtakes an earlier write](pubsub/unsubscribe_overtakes_earlier_write.md)
- [A write overtook a PUBLISH that waited for an unsubscription](pubsub/write_overtakes_publish_after_unsubscribe.md)

### recovery

- [An archive deleted records of a copy that a restart took for complete](recovery/archive_deletes_records_of_retained_copy.md)
- [After a catalog recovery during a replacement's switch, the name read as empty](recovery/catalog_recovery_during_switch_empties_name.md)
- [A catalog recovery lost the count of reserved names](recovery/catalog_recovery_hides_reserved_names.md)
- [A catalog recovery ignored an old copy of a name that was once dropped](recovery/catalog_recovery_ignores_copy_of_format_3.md)
- [A catalog recovery replayed a drop that an accepted loss had discarded](recovery/catalog_recovery_replays_discarded_drop.md)
- [A catalog recovery selected a voter that could not take part](recovery/catalog_recovery_selects_waiting_voter.md)
- [A catalog recovery skipped the unapplied entries of its source](recovery/catalog_recovery_skips_unapplied_entries.md)
- [A catalog recovery stalled after its survivors had restarted](recovery/catalog_recovery_stalls_after_survivors_restart.md)
- [Concurrent recoveries left fenced replicas of the cluster shard](recovery/concurrent_recoveries_leave_fenced_replicas.md)
- [A retained copy of a successor fenced the intact archive](recovery/copy_of_successor_fences_archive.md)
- [After an undo or a restore, a recovery left a backed-up shard's name unreserved](recovery/dropped_archive_hides_name_from_recovery.md)
- [The last copy of a write expired before its node knew of any failure](recovery/eviction_trusts_failure_view.md)
- [A failed recovery left an intact shard fenced](recovery/failed_recovery_leaves_shard_fenced.md)
- [No command showed or deleted a superseded shard](recovery/fenced_replica_becomes_permanent_orphan.md)
- [One full node stalled the recovery of other shards](recovery/full_node_stalls_other_recoveries.md)
- [An interrupted archive never completed](recovery/interrupted_archive_never_completes.md)
- [A late fence announcement had no effect](recovery/late_fence_announcement_is_ignored.md)
- [A node with a round trip above 1.6 s blocked the reconciliation](recovery/long_round_trip_blocks_reconciliation.md)
- [A lost notice stopped replicas, and its sequence was used again](recovery/lost_fence_notice_stops_replicas.md)
- [One lost message failed a recovery](recovery/lost_first_pull_fails_recovery.md)
- [A voter that missed a rename stopped its shard after an accepted loss](recovery/missed_rename_fences_shard.md)
- [A removed node exited with the only intact archive](recovery/node_remove_discards_archive.md)
- [Parallel recoveries exhausted a disk](recovery/parallel_recovery_exhausts_disk.md)
- [`/readyz` released the source of an unfinished recovery](recovery/readyz_releases_recovery_source.md)
- [`recover` found nothing to do for a shard that had lost all its copies](recovery/recover_denies_missing_shards.md)
- [`sunkv recover` discarded the orphan of an unnamed voter](recovery/recover_discards_orphan_of_unnamed_voter.md)
- [The refusal of `shard recover --archive` gave wrong advice](recovery/recover_from_archive_gives_wrong_advice.md)
- [Recovery missed nodes that had asked another member to join](recovery/recover_misses_joining_nodes.md)
- [recover omitted a replaced shard of which only a retained copy was left](recovery/recover_omits_archive_with_retained_copy.md)
- [`recover` reported success before the catalog had found the shards without a copy](recovery/recover_omits_missing_shards_after_catalog_loss.md)
- [`sunkv recover` omits a shard whose last replica has missed a replacement](recovery/recover_omits_renamed_shards.md)
- [`sunkv recover` deleted a newer archive without `--force`](recovery/recover_without_force_deletes_newer_archive.md)
- [`sunkv recover` gave up a silent voter without `--force`](recovery/recover_without_force_skips_silent_voter.md)
- [A recovery discarded the shard's pin](recovery/recovery_discards_pin.md)
- [A recovery during a switch deleted the shard that had the name](recovery/recovery_during_switch_orphans_name.md)
- [A recovery fenced a shard that had regained its quorum](recovery/recovery_fences_shard_with_regained_quorum.md)
- [A repeated recovery denied that a copy exists](recovery/recovery_forgets_predecessor.md)
- [A recovered shard lacked writes that a complete backup had](recovery/recovery_ignores_later_backup.md)
- [A recovery in other regions left the archives of replacements in the former ones](recovery/recovery_leaves_archives_in_former_regions.md)
- [A recovery loaded a voter that returned during its fence without comparing it](recovery/recovery_loads_uncompared_late_source.md)
- [A recovery plan misdated a retained copy](recovery/recovery_plan_misdates_retained_copy.md)
- [Recovery preferred an uncommitted log to a committed copy](recovery/recovery_prefers_uncommitted_log.md)
- [A recovery left a backed-up shard's name unreserved](recovery/recovery_skips_names_of_backup.md)
- [A removed node archived every shard](recovery/removed_node_archives_every_shard.md)
- [Restarted voters served a recovered shard](recovery/restarted_voters_serve_recovered_shard.md)
- [A resumed load mixed a quarantined and an intact replica](recovery/resumed_recovery_mixes_sources.md)
- [An interrupted recovery could not use a newer copy](recovery/resumed_recovery_refuses_newer_copy.md)
- [A retained copy behind a slow link delays a recovery](recovery/slow_retained_copy_delays_recovery.md)
- [An unfinished recovery hid an archive](recovery/unfinished_recovery_hides_archive.md)
- [An archive without a quorum appended notices forever](recovery/unfinished_switch_repeats_notice.md)
- [A superseded shard served after a reconciliation whose notice no node had stored](recovery/unstored_notice_revives_superseded_shard.md)

### replication

- [Brief disk stalls made leaders oscillate](replication/brief_disk_stalls_make_leaders_oscillate.md)
- [A leased cache repeated its Release to a removed replica](replication/cache_repeats_release_to_absent_replica.md)
- [Caches filled the link of a returning region](replication/caches_delay_a_returning_region.md)
- [A leader stayed behind a cut link to its users](replication/cut_link_keeps_unreachable_leader.md)
- [A slow leader lost its leases although no other could be elected](replication/degraded_voter_stops_last_quorum.md)
- [A sudden delay stopped a busy shard](replication/delay_step_stops_busy_shard.md)
- [A delayed leader kept its role](replication/delayed_leader_never_steps_down.md)
- [A delayed reader made every write fail](replication/delayed_reader_blocks_writes.md)
- [A destroyed replica repeated a lease release forever](replication/destroyed_replica_repeats_lease_release.md)
- [An isolated leader stopped the healthy nodes of its region](replication/isolated_leader_captures_its_region.md)
- [A voter's catch-up blocked amplified writes](replication/lagging_voter_blocks_amplified_writes.md)
- [Mass failover collapsed on slow links](replication/mass_failover_collapses_on_slow_links.md)
- [A voter that merged a large catch-up blocked the election](replication/merging_voter_blocks_election.md)
- [A voter with half a minute of unapplied scripts was ready, and won the election](replication/new_leader_replays_scripts_before_serving.md)
- [Pattern matching blocked the event loop](replication/pattern_matching_blocks_event_loop.md)
- [A paused follower of a busy shard never caught up](replication/paused_follower_never_catches_up.md)
- [A paused learner never learned of its removal](replication/paused_learner_misses_removal.md)
- [A pausing leader gave up its lease although no other leader could be elected](replication/pausing_leader_loses_needed_lease.md)
- [A leader with long repeated pauses stopped writes, and a pin gave it the shard again](replication/pausing_leader_stops_writes_repeatedly.md)
- [A rejected replica returned as a reader](replication/rejected_replica_returns_as_reader.md)
- [A leader that was paused again and again kept its role](replication/repeatedly_paused_leader_keeps_role.md)
- [A leader whose disk stalled repeatedly kept its role](replication/repeatedly_stalled_disk_keeps_leader.md)
- [Pipelined appends kept a returned follower paused](replication/returned_follower_never_catches_up.md)
- [An unrelated delayed node kept a slow leader in its role](replication/second_delayed_node_keeps_slow_leader.md)
- [A leader with a slow disk kept its role](replication/slow_disk_leader_keeps_role.md)
- [A slow leader with one cut link kept its role](replication/slow_leader_with_cut_link_keeps_role.md)
- [No handoff crossed a slow link](replication/slow_link_blocks_handoff.md)
- [Reads of a busy key failed behind a slow leader](replication/slow_reader_cannot_read_written_key.md)
- [A stall of the machine closed healthy peer connections](replication/stall_consumes_ack_timeout.md)
- [One node's writes are refused beside a voter with a stalled log](replication/write_is_refused_beside_stalled_log.md)
- [Writes resumed late after all links failed](replication/writes_resume_late_after_all_links_fail.md)

### rollback

- [Accept-loss was advised for running nodes](rollback/accept_loss_advised_for_running_nodes.md)
- [`accept-loss` at a replacement node denied the silent peer](rollback/accept_loss_at_replacement_denies_silent_peer.md)
- [Accept-loss gave up a node that others still heard](rollback/accept_loss_gives_up_running_node.md)
- [An accepted loss hid an intact shard](rollback/accept_loss_hides_intact_shard.md)
- [A batched start ignored a relayed position](rollback/batched_start_ignores_relayed_position.md)
- [A closed contact dropped a delayed leader's release](rollback/closed_contact_drops_release.md)
- [A crash loop hid a rollback](rollback/crash_loop_hides_rollback.md)
- [A delayed voter never resumed contact](rollback/delayed_voter_never_resumes_contact.md)
- [A dropped shard served after an accepted loss](rollback/dropped_shard_serves_after_accepted_loss.md)
- [Five witnesses blocked a reboot in four regions](rollback/five_witnesses_block_reboot_in_four_regions.md)
- [One forked replica made an intact node take a new id](rollback/forked_replica_costs_node_id.md)
- [An inconclusive fork check started a second group](rollback/inconclusive_fork_check_starts_second_group.md)
- [A replacement node that was killed early never got its voters back](rollback/killed_replacement_is_never_repaired.md)
- [Long-lost members blocked the catalog after an accepted loss](rollback/lost_members_block_catalog_after_accept_loss.md)
- [Two failed witnesses blocked repair](rollback/lost_witnesses_block_repair.md)
- [Status advised accept-loss after the last waiting replica was gone](rollback/obsolete_wait_advises_accept_loss.md)
- [A paced attestation was lost with its attester](rollback/r93_paced_attestation_is_lost_with_attester.md)
- [A rebooted voter waited for a stopped learner](rollback/rebooted_voter_waits_for_stopped_learner.md)
- [`sunkv recover` ignored a rollback wait of the catalog](rollback/recover_ignores_catalog_rollback_wait.md)
- [`sunkv recover` left replaced witnesses in force](rollback/recover_leaves_replaced_witnesses.md)
- [`sunkv recover` reported success during a rollback wait](rollback/recover_reports_success_during_rollback_wait.md)
- [After an accepted loss, a recovery ignored the newest copy](rollback/recovery_ignores_copy_after_accepted_loss.md)
- [A node on a replaced disk waited for its former id once it had a new shard](rollback/replaced_node_with_new_shards_keeps_id.md)
- [Replaced witnesses blocked a returning node](rollback/replaced_witnesses_block_returning_node.md)
- [Two restored voters ignored an intact learner](rollback/rollback_of_two_voters_ignores_learner.md)
- [A rollback wait outlives the recovery of its shard](rollback/rollback_wait_outlives_recovered_shard.md)
- [A shard recovery fenced its shard and then stalled in a rollback wait](rollback/shard_recovery_stalls_during_rollback_wait.md)
- [A stalled disk kept its contacts open](rollback/stalled_disk_keeps_contact_open.md)
- [A successor had only one vote of a weighted witness](rollback/successor_has_one_vote_of_weighted_witness.md)
- [A former voter clears a restored disk, and a write is lost](rollback/successor_without_orphans_clears_rolled_back_disk.md)
- [Swapped data directories raised no warning](rollback/swapped_disks_raise_no_warning.md)
- [Two silent witnesses stopped shards with a quorum](rollback/two_silent_witnesses_stop_quorum.md)
- [A voter that had never been checked counted as rebooted](rollback/unchecked_voter_counts_as_rebooted.md)
- [Four regions of unequal size blocked a reboot](rollback/uneven_regions_still_block_reboot.md)
- [A node gave up an id that had just been verified](rollback/verified_node_gives_up_id.md)
- [A waiver after a crash loop made an intact node take a new id](rollback/waiver_after_crash_loop_abandons_intact_node.md)
- [After an accepted loss, a WATCH passed although its key had been written](rollback/watch_matches_reused_version_after_accepted_loss.md)
- [A write that only a learner had was lost](rollback/write_only_on_learner_is_lost.md)

### routing

- [First writes waited for a delayed node](routing/delayed_node_fails_first_writes.md)
- [First writes waited for a delayed node while another was down](routing/delayed_node_fails_first_writes_while_another_is_down.md)
- [A first write took over 5 s after an isolation, while another region kept pausing](routing/first_write_after_isolation_is_late.md)
- [A first write took over 5 s](routing/first_write_exceeds_bound.md)
- [No write of a forwarded flood succeeded](routing/forwarded_flood_fails_all_writes.md)
- [A forwarded pipeline was refused on an idle slow link](routing/forwarded_pipeline_is_refused_on_idle_link.md)
- [A late reply of the catalog skipped writes inside a pipeline](routing/late_catalog_reply_skips_pipelined_writes.md)
- [One later write fails part of a forwarded pipeline on a slow link](routing/later_write_fails_forwarded_pipeline.md)
- [A link that slowed down during an arrival stopped the writes of the arriving region](routing/link_slowdown_in_arrival_stops_writes.md)
- [One pipeline of remote reads failed the reads of other shards](routing/merged_remote_reads_fail_other_shards.md)
- [Reads of missing shards kept memory](routing/missing_names_keep_memory.md)
- [One block for a missing shard stopped a node for 30 s](routing/missing_shard_write_blocks_event_loop.md)
- [A node without a replica was never a relay](routing/no_relay_through_non_member.md)
- [A region that was two relays from the leader could not write](routing/no_relay_through_two_voters.md)
- [Pipelined remote reads timed out](routing/pipelined_remote_reads_time_out.md)
- [Leaders ignored a region that most regions could not hear](routing/relay_rule_ignores_mostly_cut_region.md)
- [A repeated `shard create` failed for a name with inherited regions](routing/repeated_create_refuses_inherited_regions.md)
- [Writes used a slow link although a relay was faster](routing/slow_link_gets_no_write_relay.md)
- [A suspected leader behind a slow link got no relay](routing/suspected_slow_leader_gets_no_relay.md)
- [A node that was cut from two slot owners created no shard](routing/two_cut_links_block_shard_creation.md)
- [A flood of writes starved the creation of shards](routing/write_flood_starves_creation.md)

### scripts

- [An endless loop of assignments stopped its shard for 4.5 s](scripts/assignments_in_script_stall_shard.md)
- [Concurrent SCRIPT LOAD took a node to three times its memory limit](scripts/concurrent_compilations_exceed_memory_limit.md)
- [Scripts within their memory limit took all voters above the node's limit](scripts/concurrent_scripts_exceed_memory_limit.md)
- [Other clients' requests changed the shard of a script without keys](scripts/earlier_request_changes_shard_of_script.md)
- [A block of 90 KB was refused as over 4 MiB](scripts/evalsha_block_counts_source_of_each_call.md)
- [EVALSHA ran without cluster time, so two clients held one lock](scripts/evalsha_ignores_missing_cluster_time.md)
- [A loop over inherited fields stops its shard for 14 s](scripts/index_chain_in_script_stalls_shard.md)
- [Lookups in a small hash or set are not charged](scripts/inline_hash_lookups_stall_shard.md)
- [Pipelined scripts filled the disks of all replicas](scripts/pipelined_scripts_fill_all_disks.md)
- [One block of loaded scripts blocked the leader's event loop for 20 s](scripts/pop_detection_blocks_event_loop.md)
- [Before finalizing, a block ran a script that EVAL refused](scripts/refused_script_runs_in_block_before_finalize.md)
- [A short script with score ranges stops its shard for 18 s](scripts/score_ranges_in_script_stall_shard.md)
- [Scripts that waited for a memory permit stalled the reads of other shards](scripts/script_permit_stalls_reads_of_other_shards.md)
- [math.random repeated within a millisecond in reading scripts](scripts/script_random_repeats_within_millisecond.md)
- [One script kept 2 GB of stacks alive on every replica](scripts/script_retains_gigabytes_of_stacks.md)
- [A script without keys ran in the wrong shard](scripts/script_without_keys_runs_in_wrong_shard.md)
- [A pipeline of scripts for missing shards exhausted a node's memory](scripts/scripts_for_missing_shards_exhaust_memory.md)
- [A script of 100 bytes stopped its shard for minutes in the compiler](scripts/short_script_stalls_shard_in_compiler.md)
- [SRANDMEMBER returned the same member to every call of a writing script](scripts/srandmember_in_script_is_constant.md)
- [table.remove moves keys beyond the sequence, without a charge](scripts/table_remove_moves_distant_indexes.md)
- [A while loop jumped to earlier statements](scripts/while_loop_repeats_earlier_statements.md)

### security

- [An acknowledged `ACL SETUSER name off` was lost](security/acknowledged_revocation_is_lost.md)
- [A change of a user's rules lost the elements that its connections were popping](security/acl_change_loses_popped_elements.md)
- [All nodes share one key](security/all_nodes_share_one_key.md)
- [The audit log omitted cross-origin requests, and parts of shard names](security/audit_log_omits_details.md)
- [`sunkv certs` failed in a user namespace that does not map its group](security/certs_fails_with_unmapped_group.md)
- [With colocated regions, a deleted user kept working behind a partition](security/colocated_regions_keep_deleted_user.md)
- [Other local users could read the data files](security/data_files_readable_by_other_users.md)
- [The audit log had the password of a percent-encoded endpoint](security/encoded_endpoint_logs_password.md)
- [A failed backup kept a dropped shard's values on disk for minutes](security/failed_backup_delays_erasure.md)
- [A failed renewal erased the client password](security/failed_renewal_erases_client_password.md)
- [With `--insecure`, the admin API allowed DNS rebinding](security/insecure_admin_allows_dns_rebinding.md)
- [A misspelled subcommand in a denial was accepted](security/misspelled_subcommand_denial_is_accepted.md)
- [An encrypted backup moved an earlier layer in plaintext](security/move_of_layers_writes_plaintext.md)
- [A repeated ONCE block returned a script's reply to another user](security/once_reply_bypasses_script_permissions.md)
- [A deleted user read and wrote data behind a partition](security/partitioned_node_accepts_deleted_user.md)
- [A paused or cut-off node brought back a deleted user](security/paused_node_revives_deleted_user.md)
- [Dropped or restricted data stayed in some files](security/r53_purged_data_stays_in_files.md)
- [The audit log can lack records, and its admin user is unverified](security/r57_audit_log_can_lack_records.md)
- [A recovery gave a name the regions of its backup, although a later shard was restricted](security/recovery_ignores_restriction_of_dropped_successor.md)
- [No backup could move layers out of a removed region](security/removed_region_keeps_restricted_layers.md)
- [A renewal by root changed the owner of the files](security/renewal_changes_owner_of_certificate_files.md)
- [A node on a replaced disk answered a valid login with WRONGPASS](security/replaced_node_refuses_valid_password.md)
- [A replacement put a restricted backup into an unrelated, unrestricted shard](security/replacement_discards_restriction_of_backup.md)
- [A replacement under another name ignored the restriction of its data](security/replacement_of_other_name_ignores_restriction.md)
- [The replay of `ACL LIST` refused a selector with a pattern that ends in `)`](security/replayed_acl_list_splits_selector.md)
- [After a recovery, a refused restore named a dropped shard that never existed](security/restore_after_recovery_blames_a_dropped_shard.md)
- [A restore put a restricted shard into the outdated regions of a dropped one](security/restore_inherits_outdated_regions.md)
- [A restore brought back a cluster's last deleted user](security/restore_revives_deleted_user.md)
- [Retention left layers in a destination that the command omitted](security/retention_abandons_restricted_layers.md)
- [A partition within the regions kept a deleted user working](security/split_regions_keep_deleted_user.md)
- [A tail of the default user survives AUTH as another user](security/tail_of_default_user_survives_auth.md)
- [The audit log had the password of an invalid ACL SETUSER](security/unconfirmed_setuser_logs_password.md)
- [A removed learner in a rollback wait survived a restriction](security/waiting_learner_survives_restriction.md)
- [A read-only user created shards with `WATCH`](security/watch_of_read_only_user_creates_shard.md)

### storage

- [A new node with the default cache stalled replies](storage/default_cache_stalls_new_node.md)
- [HGETALL failed after many fields expired together](storage/hgetall_fails_after_mass_field_expiry.md)
- [Writes of large values leaked their batch buffers](storage/large_writes_leak_batch_buffers.md)
- [The write-ahead log reached twice its limit](storage/log_exceeds_size_limit.md)
- [Bursts of maintenance made writes time out](storage/maintenance_bursts_time_out_writes.md)
- [Maintenance fell behind expiring collections](storage/maintenance_falls_behind_collections.md)
- [Maintenance fell behind expiring fields and stored sets](storage/maintenance_falls_behind_fields_and_stores.md)
- [Maintenance fell behind a hot shard](storage/maintenance_falls_behind_hot_shard.md)
- [Maintenance fell behind periodic bursts of writes](storage/maintenance_falls_behind_periodic_bursts.md)
- [A node whose disk stalled on one read never exited](storage/one_stalled_read_never_stops_node.md)
- [A node that took a new id never erased dropped data](storage/open_snapshot_stops_purges.md)
- [A merge that had paused for disk space never resumed](storage/paused_merge_never_resumes.md)
- [Reading ahead executed entries that the work limit skips](storage/read_ahead_executes_skipped_entries.md)
- [A restart took the records of a failed sync for durable](storage/restart_trusts_failed_sync.md)
- [A small `STORE` command delayed writes in a mass expiry](storage/small_store_command_stalls_writes_in_mass_expiry.md)
- [A stalled disk blocked the watchdog](storage/stalled_disk_blocks_watchdog.md)
- [A read from a stalled disk ignored its deadline](storage/stalled_disk_read_ignores_deadline.md)
- [A stalled disk left a node's clients without any reply](storage/stalled_disk_suspends_request_deadlines.md)
- [A node whose disk stalled only reads kept its leases](storage/stalled_reads_keep_lease.md)
- [Tombstones kept deleted members on the disk](storage/tombstones_keep_deleted_members.md)
- [A restart left the seal of a segment unsynced](storage/unsynced_seal_prevents_restart.md)
- [A write flood starved maintenance](storage/write_flood_starves_maintenance.md)

### testing

- [CI did not assert the 5 s bound on real processes](testing/ci_omits_failover_bound.md)
- [The test of the client limits timed out on a busy machine](testing/client_limits_test_needs_fast_machine.md)
- [The test of minority clocks could leave a node unstarted](testing/clock_test_leaves_node_unstarted.md)
- [The test of lossy downloads ignored their timeout before the first fragment](testing/download_test_ignores_open_timeout.md)
- [An expected failure accepted any error](testing/expected_failure_accepts_any_error.md)
- [Two expected failures showed only with some seeds](testing/expected_failures_depend_on_seed.md)
- [The fault tests timed out on two cores](testing/fault_tests_time_out_on_two_cores.md)
- [Flaky and missing tests](testing/flaky_and_missing_tests.md)
- [The test of bulk lanes assumed that no lane times out](testing/lane_test_assumes_no_stall.md)
- [The test of a late wave waited for a number of copies that need not arise](testing/late_wave_test_counts_other_copies.md)
- [Two tests of learners' logs revealed the rollback that they must hide](testing/learner_log_tests_reveal_rollback.md)
- [Parallel simulations shared their shard locks](testing/parallel_simulations_share_shard_locks.md)
- [The test of the copy quota assumed an order of equal requests](testing/quota_test_assumes_order.md)
- [A scenario clock without origins broke the overview](testing/scenario_clock_without_origins_breaks_overview.md)
- [A test found a shard's name of four letters in an encrypted backup](testing/short_name_occurs_in_encryption_header.md)
- [The simulator took a dry run for a log entry](testing/simulator_takes_dry_run_for_entry.md)
- [Tests were made lighter after they failed](testing/tests_weakened_after_failures.md)
- [The test of the tutorial allowed only one warning about a silent node](testing/tutorial_test_counts_warnings.md)
- [A change of an effect without a version gate passed all tests](testing/ungated_change_passes_all_tests.md)
- [Virtual time charged a sync for the watchdog's empty job](testing/virtual_time_charges_empty_job.md)

### upgrades

- [A removal gave up nodes that only ran the wrong binary](upgrades/node_remove_gives_up_running_incompatible_node.md)
- [The benchmark cannot start 3fe0432 with several nodes per region](upgrades/r73_bench_cannot_start_earlier_release.md)
- [The upgrade applied an old drop to a live shard](upgrades/upgrade_applies_old_drop_to_live_shard.md)
- [An upgrade changed an error reply that ONCE stores](upgrades/upgrade_changes_stored_once_reply.md)
- [After the upgrade, a lagging replica stored another XINFO reply](upgrades/upgrade_changes_stored_xinfo_reply.md)
- [Deleted keys return from a retained copy after the upgrade](upgrades/upgrade_check_misses_retained_copy.md)
- [The upgrade replayed a drop that an accepted loss had discarded](upgrades/upgrade_replays_discarded_drop.md)
- [Keys that were deleted during the migration from format 2 returned](upgrades/upgrade_resurrects_deleted_keys.md)
- [Successors that a release had admitted announced no fence](upgrades/upgraded_successors_announce_no_fence.md)
