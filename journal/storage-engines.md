# Records and engines

**Problem.** Delta copies need to know when each record last changed, without slowing writes.

**Layout.** The key is a prefix, the shard id and the user's key. The value starts with a varint of the Raft index and a
tombstone bit: 1 to 4 bytes for the first 134 million entries. A secondary index would find changes faster at the cost of a second
key per write (staging-protocol.md).

**Sizes.** A write reads the old record to keep the shard's size exact. The writer remembers the sizes of its last 8 keys, so the
usual read-then-write costs one lookup.

**Reads.** A cached Get through the record layer took 1.9 to 2.3 µs on a busy machine. Its one allocation of 16 bytes is inside Pebble's table iterator.

**Deleting a copy** uses single deletions for the first 2,048 records and a range deletion for the rest. Range deletions slow all
reads until they are flushed, so small shards avoid them. The threshold was not tuned.

**Memory engine.** Every commit publishes a copy-on-write B-tree, so snapshots, crash states and old disks are constant-time clones.
The simulator runs on it alone, and so cannot find a bug in how Pebble is used: one model test runs on both engines.

**A sync of an empty batch** does nothing in Pebble, although the contract says that it makes earlier batches durable. The engine adds an empty log record.
