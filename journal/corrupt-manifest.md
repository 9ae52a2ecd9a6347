# A damaged manifest hid acknowledged writes

**Problem.** `TestCorruptFile` flips bits in a stopped node's table, write-ahead log or manifest. With a damaged manifest,
Pebble opened without an error. The node then failed only by luck, on a hole in one Raft log. Pebble takes an invalid
manifest record for a torn tail and stops reading there. If the lost record was a flush, its table is forgotten, and the
later write-ahead logs are replayed on top. The store has its newest writes and lacks earlier ones. The check for old
disks reads the newest write sequence, so it passes, and a replica could answer with missing records.

| Option | Why not, or why |
| --- | --- |
| Parse the manifest before opening, and refuse a bad checksum | A flipped length looks like a torn tail, which a power loss produces legitimately. It misses a deleted log. |
| A side file with the manifest's synced length | One more sync per flush, inside a Pebble callback. |
| A merged counter in every batch | A cost on each write, and concurrent batches have no order to compare it with. |
| **One numbered key per write-ahead log** | Chosen. A gap proves a hole, whatever caused it. The cost is one atomic load per commit, and a key per 32 MiB written. |

A loss of only the newest logs leaves no gap. That is a rollback, which the check for old disks covers. The key is written
right after the batch that starts a log, so a log can lack one if a second rotation or a crash falls between the two.

Wrong guess: the first regression test damaged the manifest's last byte, and the store opened with all its data. That
record was not needed. The test now damages every 16th byte in turn, and requires an error or the data.

**Two more faults from the same tests.** On a full ext4 volume, a restarted node stayed in service for the 5 minutes that
the test waited, while Pebble retried a table write without a pause, up to file number 91,755, logging a stack trace each
time. Corruption that only a compaction met was logged and ignored in the same way. Both now stop the node. And none of the
three kinds of corruption told the operator what to do; all now end in the same advice.
