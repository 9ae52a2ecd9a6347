# Leads from the checks of `50749f6`

Independent checks (models) listed suspicions that they had no time to reproduce. This is what became of each.

| Lead | Outcome |
| --- | --- |
| `sunkv recover` and catalog recovery prefer an uncommitted log | [Fixed](bugs/recovery/recovery_prefers_uncommitted_log.md) |
| A lost notice's sequence is used again | [Fixed](bugs/drops/reused_notice_sequence_hides_drop.md) |
| A hidden rollback without a learner | [Fixed](bugs/rollback/partitioned_follower_hides_rollback.md) |
| The reply "reserved" ignores a newer route | [Fixed](bugs/routing/late_catalog_reply_skips_pipelined_writes.md) |
| A recovery misses an orphan at a new address | [Fixed](bugs/recovery/recover_misses_joining_nodes.md) |
| `sunkv certs` truncates files | [Fixed](bugs/security/failed_renewal_erases_client_password.md) |
| An installing voter's unapplied entries have no byte limit | `maxInstallBacklogBytes` limits them since `eb31ad0`. From the code. |
| The deletion of `ONCE` tokens falls behind | [Fixed](bugs/storage/maintenance_falls_behind_hot_shard.md) |
| `HEXPIRE`, `WATCH`, a new learner or an import passes the disk reserve | Fixed: [1](bugs/disk-space/once_replies_bypass_disk_reserve.md) [2](bugs/disk-space/reads_add_learner_on_full_disk.md) [3](bugs/disk-space/import_passes_disk_reserve.md) |
| The open-file budget, block size and inodes | Fixed: [1](bugs/operations/open_file_budget.md) [2](bugs/disk-space/spool_merge_fills_disk.md) |
| Missing names keep memory, and a settings change stops a node | Fixed: [1](bugs/routing/missing_names_keep_memory.md) [2](bugs/placement/hint_list_blocks_event_loop.md) |
| `/readyz/stop` shows a name, and stalled backups hold all slots | [Fixed](bugs/operations/stalled_requests_block_admin_port.md) |
| A go-redis `ClusterClient` stays at a paused node | [Reproduced](bugs/clients/go_redis_cluster_stays_at_dead_node.md) |
| A repeated `shard create` fails | [Fixed](bugs/routing/repeated_create_refuses_inherited_regions.md) |
| A salvage fails whole just after two kills | Not reproduced: eight runs each of `50749f6` and `3e53ec6` saved all shards, with the second kill before or up to 4 s into the command. So did twelve runs at cluster version 6. |
| An open snapshot stops purges after a new node id | [Fixed](bugs/storage/open_snapshot_stops_purges.md) |

## Leads about backups, recoveries and other systems, from the checks of `44e360f7`

"By reading" means that nothing was run.

| Lead | Outcome |
| --- | --- |
| A clone of all disks deletes the original's backups | Not reproduced: the clone suspends `--keep`. But [its schedule writes the newest backup](bugs/backup/clone_of_all_disks_writes_newest_backup.md). |
| A catalog recovery loses the schedule silently | [Fixed](bugs/backup/catalog_recovery_deletes_backup_schedule.md) |
| A manifest exceeds what a restore reads | [Fixed](bugs/backup/oversized_manifest_is_complete.md). Its checkpoints are still as large. |
| Users are restored last | [Fixed](bugs/backup/restore_refuses_logins_of_admitted_clients.md) |
| A paused coordinator writes the summary of a deleted backup | [Fixed](bugs/backup/delayed_summary_lists_deleted_backup.md) |
| `--as` ignores a later restriction | [Fixed](bugs/backup/restore_as_ignores_later_restriction.md) |
| A resumed replacement reports "an earlier run", and a repeated restore counts unchanged shards as transferred | Unchanged, by reading. The data is right in both. |
| `backup list` has 25 s for all summaries | Unchanged, and not run. At 50 ms per read, that suffices for about 8,000 backups. |
| A failed `restore --as` keeps its name, and later backups are incomplete | Reproduced, and intended. Clients may be admitted once the name is reserved, so a release would let them read an empty shard. `--cancel` releases it (`TestFailedRestoreUnderAnotherNameKeepsItUntilTheCancellation`). |
| A catalog recovery during a switch empties the name | [Fixed](bugs/recovery/catalog_recovery_during_switch_empties_name.md) |
| A forced drop lets `--keep` delete the last backup | [Fixed](bugs/backup/advised_forced_drop_deletes_last_backup.md) |
| An accepted loss in the cluster shard resumes ended jobs | Not reproduced: its new term epoch [ends them](bugs/backup/catalog_recovery_resumes_canceled_replacement.md) (`TestAcceptedLossOfACancellationDoesNotResumeItsJob`). |
| An unfinished switch repeats its notice | [Fixed](bugs/recovery/unfinished_switch_repeats_notice.md) |
| A retained copy of a successor fences the archive | [Fixed](bugs/recovery/copy_of_successor_fences_archive.md) |
| A recovered shard is led from the region of `--admin` | [Fixed](bugs/recovery/recovery_discards_pin.md) for a pinned shard. The planner moves any other. |
| `shard recover --regions` leaves the archives in their regions | [Fixed](bugs/recovery/recovery_leaves_archives_in_former_regions.md) |
| AWS endpoints, the statuses 403 and 404, archived objects, and the timeout of a part | [Fixed](bugs/backup/s3_client_misreads_service.md) |
| Parts of unequal size | [Fixed](bugs/backup/r72_large_shard_exceeds_part_count.md) |
| An unmounted destination gets local copies, or a summary | [Fixed](bugs/backup/unmounted_region_destination_reports_complete.md). A coordinator looks for the marker before it commits too. |
| The directory store hangs, or does not sync a deletion | [Fixed](bugs/backup/backup_hangs_on_unresponsive_directory.md). It syncs the directory, which has no test. |
| Versioned buckets, session tokens, numeric user ids on NFS, and the mode of `node.env` | These are settings outside sunkv, which the manual now names. The first two are [unchanged on purpose](bugs/backup/s3_client_misreads_service.md). |
| An import reads pages of 2,000 large elements, or fails at a replica of a cluster | [Fixed](bugs/clients/import_evicts_source_keys.md), and it sends `READONLY`. |
| An import resets the source's LRU order, or raises a stream's last id to a pending id | The first is unchanged, by reading, and a source that evicts is [refused](bugs/clients/import_evicts_source_with_compact_values.md). The second is [fixed](bugs/clients/import_raises_last_id_of_stream.md). |
| A time server with `local`, or a daemon with `manual`, reports a small error | Not run. The manual forbids both. |
| A resume from suspension moves both clocks together | Not run. [Suspensions are excluded](../docs/guarantees.md). |
| HAProxy resolves names once, and `MemoryHigh=` is ignored | Unchanged, by reading. The manual names both. |
| The package's script fails if only the group `sunkv` exists | [Fixed](bugs/operations/package_fails_with_existing_group.md) |

## Leads from the checks of storage and access at `44e360f7`

| Lead | Outcome |
| --- | --- |
| A late scan outvotes an intact replica | [Fixed](bugs/checksums/late_scan_outvotes_intact_replica.md) |
| A backup opens a state that has read damage | [Fixed](bugs/checksums/backup_snapshot_ignores_read_damage.md) |
| A copy or a backup gives a damaged record a valid hash | [Fixed](bugs/checksums/resumed_cache_serves_damaged_record.md) for copies. A backup makes the same comparison, from the code. |
| A rebuild that waits for disk space blocks its node's other repairs | Not reproduced in virtual time: beside such a rebuild, a second shard's damaged follower or leader was rebuilt within 5 minutes, in one run each. Both the damaged node and the leader queue a repair, so it waits only if both queues hold a stalled rebuild (reasoned). |
| A leader verifies only about 5 promotions per second if each needs a scan beside a lost voter | [Fixed](bugs/checksums/promotion_waits_for_lost_voter.md) |
| Nothing names a shard that stays unverified | [Fixed](bugs/checksums/status_omits_unverified_shards.md) |
| A read-only user creates a shard with `WATCH` | [Fixed](bugs/security/watch_of_read_only_user_creates_shard.md) |
| `WATCH` of missing keys ignores the size limit | Intended, because a full shard must accept the transactions that delete its keys. The records expire after 10 minutes, and [the manual](../docs/operations/shards.md#limit-a-shards-size) says so. |
| `ZADD ... INCR` needs no read access, and six commands are stricter than in Valkey | [The manual](../docs/operations/access.md) states both. |
| The audit log omits text and cross-origin requests | [Fixed](bugs/security/audit_log_omits_details.md), except for text between `://` and `@` |
| A candidate skips the disk reserve | [Fixed](bugs/disk-space/handoff_admits_writes_beyond_size_limit.md) |
| A backup URL can have credentials in `endpoint` | Refused, and [omitted from the audit log](bugs/security/encoded_endpoint_logs_password.md) |
| A repeated `ACL SETUSER user <password` is refused after its commit | [Fixed](bugs/security/paused_node_revives_deleted_user.md) |
| A full shard refuses a `ONCE` block of `GET` and `DEL` | Reproduced on real processes, and intended: the block would store the value in its reply. The same block without the `GET` succeeds. |
| The replay of `ACL LIST` splits a selector | [Fixed](bugs/security/replayed_acl_list_splits_selector.md) |
| A restriction leaves an uncompared former voter, so that one damaged voter can stop the shard | [`status` names such shards](bugs/checksums/status_omits_unverified_shards.md), and see [the failure after a move](bugs/checksums/failure_after_move_disables_rebuild.md). |

## Leads about membership, from the checks of `44e360f7`

| Lead | Outcome |
| --- | --- |
| No replica follows its slot while one of three regions is lost | [Fixed](bugs/placement/lost_region_stops_slot_moves.md) |
| A canceled removal leaves a large region without owners | [Fixed](bugs/operations/canceled_removal_leaves_large_region_without_owners.md) |
| A restore needs `--regions` after one of four allowed regions was removed | Fixed: `TestRestoreKeepsAllowedRegionsThatWereRemoved` |
| A node that is lost soon after the catalog has grown to five voters returns with archives | Not reproduced in virtual time: nine runs in six regions killed an added voter 0 to 120 s after the cluster was ready, and it returned without an archive. |
| A draining node leaves before its hints have moved | Not reproduced in virtual time: in 41 runs, a receiver paused, or crashed for up to 40 s at offsets of 0.15 to 0.8 s from the command, and all hints stayed. The node still does not wait for them. |
| A node's reported capacity falls until its compactions end, which could start needless moves | The fall is reproduced on real processes, and the moves only with an artificial delay. A second node took half of a region's data, on disks in tmpfs, in one run each. Capacity fell from 355 to 241 MiB with 228 MiB of data, and from 1,525 to 810 MiB with 1,430 MiB. It recovered within about 10 s, and nothing else moved in 200 s. When a filler file kept the freed space in use for 90 s, 24 MB moved away after 52 s, and 23 MB moved back after 131 s. No real slow compaction was run. It is [fixed](bugs/placement/slow_compaction_moves_slots.md). |
| Balancing makes shards refuse writes on disks of 300 and 600 MB | Not reproduced, with `44e360f7` or `d92e077c`. A removal moved 156 or 256 MB to two such disks, and none of 45,000 writes was refused, in one run each. Such disks are below the documented minimum. |
| A region's destination that fails after a partition's first listing gets no fallback in that backup | Unchanged, by reading, from a later check. Its shards are named, and the backup is incomplete. |
| `shard pin --wait` once did not return for 120 s | Pins that stay unmet were reproduced after [a brief pause](bugs/placement/brief_pause_stops_repair.md), which is fixed. 46 waves of 120 pins then ended, with the finder's version of that fix. Nothing shows that the first case had the same cause. |

## Leads from the checks of `4dc9f346` and its fixes

Independent checks (models) saw each once or twice on real processes. Those without a link are not traced, and have no test.

| Lead | Note |
| --- | --- |
| After three lost disks, a recovered shard lacked five writes that a complete backup had | [Reproduced and fixed](bugs/recovery/recovery_ignores_later_backup.md), with a voter that had missed the writes. |
| After a forced drop, `restore --shard` finds no such shard in the next scheduled backup | The manual now names `--backup`. The error names no earlier backup. |
| A replacement that a restriction refuses leaves its incoming shard, and `status` is healthy | |
| `region remove` succeeds although shards are pinned there, which leaves `pin_blocked` | |
| The replay of `ACL LIST` fails for a user of `44e360f7` with a misspelled subcommand | It gives an error. |
| `replicas_unverified` stays without any damage, after overlapping faults | It needs `shard check --keep`. |
| Beside nodes of `44e360f7`, a shard kept a wiped voter for 45 s, and a second wipe ended its quorum | Faults were nearly continuous. |
| A shard was unavailable for 8 s after a kill that followed a wipe | It had probably lost two voters. |
| A failover took 5.8 s beside a voter whose every sixth sync stalls for 0.9 s | One of six such cases. |
| Records of clients lost 175 elements to pops with an unknown outcome | [Explained](lost-pops.md) in new runs: the client's node was killed while the pop was in flight. |
| Subscribers missed messages in the same runs | They were not matched to the documented cases one by one. |

A lead from the code alone, that a recovery widens a name's regions once the ledger has evicted a restore, is [fixed](bugs/security/recovery_ignores_restriction_of_dropped_successor.md).
