# A returning node kept its replica of a restricted shard

Status: fixed

This has the cause and the fix of [stale_replica_blocks_readyz](../operations/stale_replica_blocks_readyz.md).
