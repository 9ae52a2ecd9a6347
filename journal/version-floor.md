# One supported predecessor

## Problem

At `ddc51136`, gates on version 6 were spread over ten packages, only so that a node could run beside `44e360f7`. The two branches were tested unevenly:
a unit test without a `Gate` ran at version 5, so most tests of the router checked code that no finalized cluster runs. The manual had about 20 caveats for the time before finalizing.
Yet the stores and backups of all five releases must open.

## Options

They were compared by reasoning.

| Option | Deletes | Why not |
| --- | --- | --- |
| Raise `version.Min`, and refuse older stores | The gates and the migrations, about 1,000 lines by a review's estimate | An old store no longer opens. |
| Keep an old cluster at version 5 among new binaries until `finalize` | Only the gates of messages | The gates of stored forms stay, or version 5 gets a second meaning that `44e360f7` cannot read. |
| Raise an old store to `version.Min` when it is opened (chosen) | All gates up to version 6 | It ends the rollback below `ddc51136` at the first start, as each release before version 5 did. |

The chosen option needed no new protocol. The handshake already refuses a peer whose active version is below the binary's range, and a node already raises a cluster version that is below its store's.
The result is an ordinary cluster of version 6, which `ddc51136` can run. Product code shrank by only about 40 lines, since the refusal below is new. The gain is that each of these paths has one behavior.

## Refusing a roll into an older cluster

A store cannot show whether the other nodes have stopped, so a node with an old store asks them before it migrates.

- **Whom it asks.** `--join` is optional and names few nodes, so it takes the members from its stored cluster state. That may be only in the write-ahead log, so the format now rises after the log's replay instead of before it.
- **How it asks.** Every release answers an invalid hello with its own, which has its version. The peer logs one warning, and records nothing.
- **If nobody answers, it migrates.** Waiting for a majority of new binaries would need a second listener and a state before the store is open, and would keep a cluster that has lost its majority from starting for a recovery.
  A node that is cut off, or whose peers are paused, therefore migrates alone. The handshake then keeps it out until the others follow. If it gets `ddc51136` instead, it finalizes version 6 for the whole cluster (reasoned).
- **Unchanged** means the records and the format. Pebble rewrites its manifest at each opening, and a log of format 3 is rewritten in the same format.

With three `44e360f7` nodes and TLS on loopback, the refusal took 0.05 s. After a stop of all three, the cluster had version 6 within 1.7 s of their start (one run, nearly empty stores, a busy machine).
A silent member delays a node's first start by up to 2 s, or 5 s if it accepts the connection, for every 128 such members (from the timeouts).

## Wrong guesses

- **That every gate only protects old peers.** The ledger of backup jobs migrated while version 6 was *not* active. Deleting that branch would have let a restore revive a deleted user, so the ledger's own lack of a history now triggers it.
  The other half of that migration adopted the catalog's past recoveries, which was safe only before finalizing. It is gone: an upgrade straight from version 5 suspends `--keep` if the catalog was ever recovered, and the changelog says so.
- **That the bugs from before finalizing would all go.** Three concern data that version 5 has stored, and remain: unhashed tombstones, notices of restrictions without a name, and disk snapshots without memory ids.
  The early expiry between two regions, the late first write and the lost `ONCE` tokens of a replacement had conditions on the running version, which are void.

## Where features meet

`TestUpgradeOfAStoppedCluster` kills eight clusters: one of each release, `44e360f7` after `3fe0432`, an unfinalized `ddc51136`, and one that has run all five. Each refuses a roll, migrates, returns to `ddc51136`, and finalizes version 7.
Its backup by the old binary restores into a new cluster. Two more tests cover a node that has missed the finalizing and one that has migrated alone. `TestUpgradeAfterCrash` adds load and kills during the migration, and passed from `3fe0432` and `44e360f7`.
The migration writes one key, so the limits of disk, memory and links cannot matter, and it has no user. An upgrade with a stop during a running restore, drop or removal is untested.
