# With one cut link, backup and drop fail for shards that the same node serves

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `partition tokyo/virginia`, a shard led from tokyo, and `--admin` in virginia. A `SET` at virginia to such a shard succeeds through a relay.

**Symptom.** `backup` reports the shard as missing and exits with 1. `shard drop` fails too.

**Cause.** internal/control/lifecycle/command.go:70 calls `location.Leader` directly. `Router.Resolve` (internal/router/router.go:202) does not return the relay
that it found.

**Same mistake (from the code).** Restore, `shard create` and `shard restrict` use `sendCommand` too. The fallback of backup.go:50 pulls directly from the
leader.

**Proposed fix, not checked.** Relay commands through `findLeaderPath`'s next hop, or let any member forward them.

**Test.** `test/knownbugs/testdata/operator_commands_fail_on_one_cut_link.py`, which is expected to fail. No fix has been attempted.
