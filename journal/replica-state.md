# One replica state, and one gate

**Problem.** Whether a replica could vote or serve depended on nine booleans in `multiraft` and `replica`, on two methods of the rollback detector, and on three
callbacks into the lifecycle service, which called back into the host. Fencing set the flag for a verified disk, because that flag also meant "may be processed".
Each new condition had to be added to every test of those flags. The stop at an unknown entry was added to four.

## The state

| Option | Result |
| --- | --- |
| One enumeration: unverified, installing, serving, quarantined, fenced, orphaned, removed | Not built. These are not exclusive: a loaded replica can be unverified, removed and installing at once, and each ends by its own event. |
| Two parts, with the quarantine among the contents (5000fed3) | Built. The stop at an unknown entry, and damage that only the node knows of, would have raised the contents from 5 conditions to 13. |
| Three parts in one table, whose permissions intersect | Kept. 16 rows describe 128 states, and a test visits every transition. |

An orphan is no condition, since it differs from a fenced replica only by a stored node id. The shard's phase is not one either: it is replicated, and selects
the reply to a refused request. `CanRead` takes no keys yet, because every replica has all records or none.

Three flags for the fate of a purged replica's records became one ordered value. A second purge can thus no longer cancel the archive that a first one requested.

The table showed that fenced replicas kept campaigning, while the host dropped their messages. They no longer do. I guessed that this had delayed other elections,
but a failover of 250 shards beside 500 fenced ones took 4.2 s of virtual time either way.

## The gate

| Option | Result |
| --- | --- |
| Owners push a hold and a release for each shard | Not built. A hold on a creation or a vote concerns a shard of which the node first hears in that message, and depends on the voters that it names. A fence also becomes known in the same event that verifies the disk, so the detector would need a synchronous callback instead. |
| Owners push their facts, and the gate decides | Not built. Replication would need the catalog's epochs and record shards, and two callbacks to start checks. |
| Owners place named holds with a predicate | Kept. |

So the gate still runs code of the layer above. But the host knows no owner, no owner calls the host to resume replicas, and one table says what each hold blocks.
A missing callback used to permit everything, and a missing hold now blocks.

The rollback protocol is unchanged. The host uses 9 of its methods instead of 11, each control package declares those that it needs, and `test/architecture` keeps
replication, routing and placement from depending on it. The reconciliation still needs 15.

## Checks

Each move left about 1,000 simulator fingerprints equal, except that the first two were compared on 366. Four of the five holds of the reconciliation got a mutant.
Removing the hold for unread notices fails none of the lifecycle's tests of accepted losses, including the one that was written for it. The later drop check
probably covers that schedule. The hold stays, because nothing shows that the drop check covers every schedule.
Its test and its mutant therefore check the rule itself: no replica is created while a notice is unread.
`TestLeaderCreatesNoReplicaBeforeItsNoticesAreReadAfterAcceptedLoss` has a real drop, and a leader's message, which the drop check does not cover. It fails without the hold.

After the changes of behavior here and in the [ledger](flow-control.md#the-ledger), 20,000 fresh seeds gave no wrong answer. Two missed the 5 s bound, 35012324 and 35015440, and both miss it without those changes too.

## Transitions that the table lacks

Such an event stops the node, so each call site was traced. None is reachable, for these reasons.

| Event | Guard |
| --- | --- |
| Fence, remove, destroy, set and clear damage | The caller tests the state in the same callback. A held replica that is removed is not processed until its release or its fence. |
| Hold, release | The predicates of the gate run between the test and the event. They only queue their checks, and must never fence a replica themselves. |
| Begin and finish an installation | No catch-up begins during an installation, and each installation has one completion, also after a restart. |
| Stop | No installation begins during an apply task, and neither an installing nor a stopped replica starts one. |

Two other faults concerned orphans.

- **A removed node could run for ever.** Each poll restarted the batched pass over its replicas, and counted those beyond the first batch as remaining. Uninitialized replicas
  never become orphans, so more than a batch of them kept that count above 0. There is now one pass, and a replica that gets its records later becomes an orphan at once.
- **A learner outlived its node id** (simulator seed 731005950 at e3d22a5e). Its prefetched state preceded its addition, so nothing on its disk named the former id.
  It had no lease, but stayed until the leader removed that id. It now removes itself when a configuration shows its replica id on another node.
