# A node that was cut from two slot owners created no shard

Status: fixed

**Found by** an independent check of the core (a model).

**Symptom.** In three regions of two nodes, one node could not reach the owners of a slot in both other regions. It reached the third owner, and the owners reached each other.
All 12 first writes at that node failed for 15 s with `1 of 3 are live`. `50749f6` passes this case.

**Cause.** `chooseVoters` counted only the owners that are live for the creating node, although that node needs to reach only one of them.

**Fix.** If that yields no quorum, `chooseFirstVoters` also counts the suspects that a responsive witness hears. One voter must still be live for this node. All 12 writes now succeed on real processes.
`BrokenPaths` would not do: it also lists failed nodes that only a minority of regions is left to report.

**Cost.** After two owners fail together, creations are refused only once the witnesses' reports have arrived. A shard that is created before that waits for those owners.

**Tests.** `TestNodeThatIsCutFromTwoSlotOwnersCreatesShard` in `test/protocol` fails without the fix. `TestFirstVotersNeedHeardQuorumAndOneLiveNode` covers the refusals.
