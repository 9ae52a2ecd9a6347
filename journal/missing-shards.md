# Requests for a shard that does not exist

**Problem.** Each read of a missing shard asked the catalog's leader, up to 220 ms away, and the first one probed every region before that. `DEL` or `EXPIRE` created an empty shard.

| Option | Verdict |
| --- | --- |
| Cache the absence for some time | Not linearizable. |
| A lease on each absent name | Reads would write records that need collecting, and a creation would need a second catalog write after revoking. Not built. |
| **A learner with a read lease on each record shard, in every region** | Chosen. It needs no new protocol, and leaves more copies for a [recovery](catalog-recovery.md). |

Virtual time, six regions, 108 names, median and maximum in ms (`go test ./internal/control/catalog -run ReadOfAMissing -v`):

| | First read | Repeated read | First write |
| --- | --- | --- | --- |
| Before | 380, 550 | 140, 220 | 596, 683 |
| Readers in every region | 220, 250 | 0.1, 0.2 | 721, 818 |
| And a lookup beside the first probes | 0.1, 0.2 | 0.1, 0.2 | 515, 572 |

The readers made a creation wait for the farthest region, and the early lookup won that back. At first it ran for every unknown route, and a router test objected that
existing shards then cost catalog messages. It now runs only where the node's own replica can answer.

The remaining price: when any region fails, creations wait for its lease to expire, 1.8 s in the test. The new learners also counted against `max_copies` at first, and displaced users' copies.

A write is first applied to an empty shard in the router. If it stores nothing, it is answered like a read, after a lookup, and never ahead of an earlier write. That needs no list of commands.
