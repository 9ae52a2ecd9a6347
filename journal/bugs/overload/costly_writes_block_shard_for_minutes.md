# Pipelined SUNIONSTORE commands blocked a shard for minutes

Status: fixed

The same bug as [costly_entries_outlast_their_load](costly_entries_outlast_their_load.md), with 2,000 copies of a set of 20,000 members.
