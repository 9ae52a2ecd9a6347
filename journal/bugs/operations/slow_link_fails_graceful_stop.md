# One slow link turned a graceful stop into a failover

Status: fixed

See [the handoff across a slow link](../replication/slow_link_blocks_handoff.md), which has the same cause.
