# Witnesses that were restored too

## Problem

The argument of [rollback-without-timeouts.md](rollback-without-timeouts.md) assumed that a witness remembers. Stop all nodes cleanly, take snapshots, start them, write,
and then restore and reboot all nodes but the silent voter P. Every disk shows contact with P as closed and no witness objects, so the shard served the old value without any command.
That entry called this indistinguishable from a state that must serve. The state is a reboot of most machines with one missing, and it need not serve.

## Options

| Option | Verdict |
| --- | --- |
| Count a witness once its own boot is verified | Wrong. The witness may have lost just the write that stored N's sequence, which only N had seen. |
| Count a witness whose boot is warm | Wrong. A process restart after the restore makes it warm. |
| Compare uptimes or wall clocks | A long power loss looks like an old snapshot, and clocks may be wrong. |
| Record the volume's serial number or inode | Misses a rollback inside LVM, ZFS or a hypervisor. |
| Without such witnesses, wait for every node of the cluster | One missing machine, or one former id, would stop all shards. It still misses a node that joined after the snapshots. |
| **N stores each peer's memory id, and counts a witness that still has it** | Chosen. The id changes with every cold boot. It travels in checks, so an idle cluster sends no byte more. |

A boot that such witnesses have not confirmed stays on a stored list. A first design kept one flag, which the next reboot would have cleared, because by then the witnesses
have continuous memory again. The list also replaces the special case of a disk that is behind its shared memory.

- **Warm boots need confirmation too,** by half of the witnesses. Otherwise restored witnesses hide a copy that ran on another machine.
- **Learners are awaited** after an unconfirmed boot, or if a second voter has rebooted. In both cases a learner can have the only copy.
- **An unconfirmed node probes all members,** 32 a second. Without that, it could never replace a node that it had not met and that fails a month later.
- **An id without a name is looked for at all nodes.** In seed 93022152, nodes waited for an id that was abandoned before its admission, and so could not find its successor by name.
  Asking other nodes was not enough: checks to an id without an address fail at once, so the timeout that starts the search never came.

## What it costs

Two schedules that served now wait, and their tests changed: a clean stop and *reboot* of all machines with one missing, and a reboot of all nodes that relay an attestation.
Both are the same states as a restore. With 12 nodes and 24 shards, exactly the shards with a replica on the missing machine lack a leader 5 s after a power loss.

## What no protocol can close

Restore every node that the snapshots know. That is the state after a power loss from which all return, which must serve. A node that joined later may still have a later write.
The same holds for one shard and a silent node that got its replica later, unless one missing machine may stop all shards. Likewise, machines that keep their memory while
their data directories run elsewhere are in the state after a clean stop. When such a silent node returns, it exposes every restored node that it has heard.

## Damage to the last synced write

The log cannot tell this from a torn tail without a second sync per write. It need not: it is a rollback by one batch. A follower's acknowledgment carries the sequence of that batch, and the leader
stores it before the commit. That store is a later batch, so a leader's entry is never its last write once it is acknowledged. The synced batches without a sequence hold the cluster state, notices,
forecasts and copies, which a node fetches again. `TestDamageToLastSyncedWriteLosesNothing` inverts a byte in the real log after a crash, a power loss of both voters and one of all nodes.
Without the leader's store, all three read the old value.
