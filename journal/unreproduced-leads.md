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
| The deletion of `ONCE` tokens falls behind | [Open](bugs/storage/maintenance_falls_behind_hot_shard.md) |
| `HEXPIRE`, `WATCH`, a new learner or an import passes the disk reserve | Fixed: [1](bugs/disk-space/once_replies_bypass_disk_reserve.md) [2](bugs/disk-space/reads_add_learner_on_full_disk.md) [3](bugs/disk-space/import_passes_disk_reserve.md) |
| The open-file budget, block size and inodes | Fixed: [1](bugs/operations/open_file_budget.md) [2](bugs/disk-space/spool_merge_fills_disk.md) |
| Missing names keep memory, and a settings change stops a node | Fixed: [1](bugs/routing/missing_names_keep_memory.md) [2](bugs/placement/hint_list_blocks_event_loop.md) |
| `/readyz/stop` shows a name, and stalled backups hold all slots | [Fixed](bugs/operations/stalled_requests_block_admin_port.md) |
| A go-redis `ClusterClient` stays at a paused node | [Reproduced](bugs/clients/go_redis_cluster_stays_at_dead_node.md) |
| A repeated `shard create` fails | [Fixed](bugs/routing/repeated_create_refuses_inherited_regions.md) |
| A salvage fails whole just after two kills | Not reproduced: eight runs each of `50749f6` and `3e53ec6` saved all shards, with the second kill before or up to 4 s into the command. So did twelve runs at cluster version 6. |
| An open snapshot stops purges after a new node id | [Fixed](bugs/storage/open_snapshot_stops_purges.md) |
