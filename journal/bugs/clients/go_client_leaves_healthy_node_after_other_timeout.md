# One node's timeout moved publishers away from a working node

Status: fixed

**Found by** an independent check of the fixes to backups, security and the Go client (a model).

**Symptom.** Their messages arrived out of order.

**Cause.** [Each timeout excluded the whole region](go_client_never_leaves_silent_region.md) until a later command had started the probes. No release had
this bug.

**Fix.** A timeout excludes no other node while the region answers. Otherwise the probes start at once, and a subscription waits for them. A publisher [waits
before it changes its node](go_client_reorders_published_messages.md).

**Test.** `TestTimeoutExcludesNoOtherNodeOfARegionThatAnswers`.

**Cost.** A subscription leaves a silent region 200 ms later.
