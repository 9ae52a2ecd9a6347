# At the size limit, the repeat of an applied ONCE block got "not applied"

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A block filled its shard. Each repeat got `UNAVAILABLE request was not applied`. So did a repeat that an overloaded node shed on arrival.

**Cause.** The node and the leader refuse a write before its entry exists, and only the entry looked up the token.

**Fix.** After a refusal by the store or by its own admission, the client's node reads the token, and then its reply. That changes no entry. Every other refusal of such a block or of one of its commands, and one whose
lookup fails, is now `UNKNOWN this attempt was refused`. The Go client knows its earlier attempts, so it still reports a first refusal as `ErrUnavailable`.

**Cost.** The refusal of a new block with `ONCE` takes one more small read. A node runs at most 64 of them for shed blocks, and answers the others with `UNKNOWN`. `sunkv_client_failures_total` counts these replies as `UNAVAILABLE`.

**Tests.** `TestRefusedRepeatOfABlockGetsItsStoredReply`, `TestShedRepeatOfABlockIsNeverReportedAsNotApplied`, `TestShedCommandOfABlockWithATokenIsNeverReportedAsNotApplied`.
