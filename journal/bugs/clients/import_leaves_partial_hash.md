# An import left a hash visible in part, and never finished

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** Of 3,900 fields with expiries, about 3,300 existed under the real name, and every run failed at the work limit.

**Cause.** The weights of commands assumed a constant work per element, which grows with a collection's trees. A block at the limit keeps its earlier commands.

**Fix.** A key of several commands and over 1,000 units of weight is built under a temporary name. A block that reaches the limit is continued with its refused commands.

**Test.** `TestCollectionsBeyondTheWorkLimitOfABlock`.

**Cost.** Collections of middling size take one more round trip.

**Limits.** With `--replace` over large strings, their deletion can use up a block. One small key can then be absent or incomplete for a round trip.
