# Users, the audit log and size limits

**Problem.** One password covered all data, the password for `/metrics` could drop a shard, no admin action left a log line, and a new certificate needed a restart of each node.

## Where users are stored

The options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| A file on each node, as in Valkey | A change needs 1,000 copies, and nodes can differ unnoticed. |
| A system shard that each login reads | A login costs up to a WAN round trip, and fails with the catalog. Revocation needs polling by all nodes. |
| The cluster state | It already has compare-and-set, gossip and a copy on each disk. A difference omits the users unless they have changed. |

The cost is that a cut-off node keeps old users. Refusing logins there would turn a partition into an outage for every named user.

## Scripts

Replicas learn of a change at different times, so a lookup by name would make them diverge. The entry carries the user's permissions instead, without hashes:
about 50 bytes for a typical user, and none for the default one. The fingerprint of `ONCE` ignores them, so a retry after a change is still recognized.

A script can catch a refusal with `pcall`, so the reply does not show it. Logging it in the state machine would write one record per replica and per replay, without the
client's address. The result carries the first refusal instead, in front of the reply, as it carries published messages. A named user's read-only script therefore takes the queued path.

## Revocation

Valkey checks each subscription against the new rules. Here, a connection's state belongs to its worker, so the monitor cannot read it. A connection instead
publishes the revocation count under which it began to wait, and any removed permission closes it. That closes more connections than Valkey does, but one rule covers
subscriptions, `XTAIL` and every blocking command. Added permissions and password changes close none.

`NOPERM` on a retry says nothing about an earlier attempt, so the Go client keeps such a write's outcome unknown.

## Size limit

The leader refuses a proposal, where it also checks for full disks. A check in the state machine would be exact, but needs the limit in each shard's log, and a change
would wake every idle shard. Shards below 1 MiB skip the lookup.

## Audit log

Records go to the node's log, which operators already collect. A file in the data directory would need rotation, and would block logins on a stalled disk.

## Measurements

The default user's `GET` gains a few comparisons. On one core, in 24 runs each in random order, a pipeline of 96 in `BenchmarkGet` took a median of 98.0 µs before and 97.9 µs after (ranges 81 to 111, and 82 to 109).
Two earlier series on three busier cores, in which the new binary always ran second, had shown it 6% slower; the random order did not reproduce that.
`BenchmarkCheck` in `internal/redis/acl` took 159, 182 and 262 ns for a named user, without allocations, on a shared host.
Six nodes on loopback closed the connections of a deleted user within 270 ms.
