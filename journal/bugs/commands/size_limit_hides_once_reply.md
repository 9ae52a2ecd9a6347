# At the size limit, the repeat of an applied ONCE block got "not applied"

Status: partly fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A block filled its shard. Each repeat got `UNAVAILABLE request was not applied`.

**Cause.** The leader refuses growth before the entry exists, and only the entry looked up the token.

**Fix.** After any refusal of such a block by the store, the client's node reads the token, and then its reply. That covers the size limit, the disk reserve and an overloaded shard, and changes no entry.
If that read fails too, or reaches an earlier release, the error says that an earlier block may have been applied.

**Limit.** A node that sheds commands on arrival reads nothing, so that `UNAVAILABLE` describes only the attempt.

**Cost.** The refusal of a new block with `ONCE` takes one more small read.

**Test.** `TestRefusedRepeatOfABlockGetsItsStoredReply`.
