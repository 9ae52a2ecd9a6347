# Lost witnesses block repair

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Four regions of two nodes; two counterparts (mumbai-2 and frankfurt-2) fail together. The catalog and all shards keep their quorums, and both are
declared lost. 140 s later, 12 shards are still degraded. `status`: `node tokyo-2 cannot resume contact with node mumbai-1 without an answer from frankfurt-2,
mumbai-2`, with the advice `accept-loss ... to risk losing the writes`.

**Cause.** `rollback/witness.go`: the surviving counterparts have one of three witnesses. `advanceContact` (contact.go) and `finishWitnessChange` both need half
of the old set, and lost nodes are not excluded, so the new witnesses never take over and no new contact opens.

**Same mistake.** In three regions of two nodes, after two counterparts fail (the manual's "Two lost machines"), `recover --yes --force` took 204 s instead of
20 s (1 run to its end; 6 others were interrupted at 60 or 120 s), and left the survivor in `disk_check_waiting`. `acceptReplacedDisks`
(catalog_recovery.go:121) gives up only nodes whose name a joining node takes. After one such interrupt, with both nodes back on intact disks, 3 of 20 shards
refused requests until another `recover`.

**Proposed fix, not checked.** Let the committed cluster state stand in for the old set in a change of witnesses (an old disk must then read the catalog or the
new set before it is confirmed). At least make `recover --force` accept the loss of the silent nodes.

**Test.** `test/knownbugs/testdata/lost_witnesses_block_repair.py`, which is expected to fail. No fix has been attempted.
