# PUBLISH counted a subscriber that had just left

Status: partly fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** In a pipeline of `UNSUBSCRIBE c` and `PUBLISH c`, the latter replied 1.

**Cause.** The region's directories answered the query before they had the change.

**Fix.** A node corrects its own registrations in each result by its current counts. Other nodes' counts still lag until the change reaches their directories,
as do its own behind a large batch of changes.

**Test.** `TestQueryFollowsAnUnsubscribeOfItsNode`.

**Cost.** One lookup per own registration in a result.
