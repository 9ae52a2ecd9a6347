# An import left a hash visible in part, and never finished

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** Of 3,900 fields with expiries, about 3,300 existed under the real name, and every run failed at the work limit.

**Cause.** The weights of commands assumed a constant work per element, which grows with a collection's trees. A block at the limit keeps its earlier commands.

**Fix.** A block has at most 500 expiring fields, so a larger hash is built under a temporary name. A block that reaches the limit is continued with its refused commands.

**Test.** `TestCollectionsBeyondTheWorkLimitOfABlock`.

**Failed attempt.** Building every collection of over 1,000 elements under a temporary name. An independent check of the fix (a model) showed that this takes two sequential commits per key.

**Cost.** Expiring fields take eight times as many blocks.

**Limits.** With `--replace` over large strings, their deletion can use up a block. One small key can then be absent or incomplete for a round trip.
