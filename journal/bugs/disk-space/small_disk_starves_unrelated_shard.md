# A small disk starves shards that have no replica on it

Status: fixed

**Found by** an independent check of the core (a model).

**Symptom.** A shard with only large disks fell from 3,700 to 300 blocks in 10 s, while another shard of its leader waited for a small disk.

**Cause.** A leader compared the share of its smallest disk with the reservations of all its node's shards, and all shards waited in one queue.

**Fix.** Reservations are counted per member's disk, and a leader waits only behind those that wait for a disk of its own members.

**Test.** `TestSmallDiskDelaysOnlyItsOwnShards` fails without the fix.

**Cost.** An amplified write scans the waiting leaders of other disks (reasoned).
