# A leader stayed behind a cut link to its users

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** The link between tokyo, which led, and frankfurt was cut. If frankfurt's users arrived afterwards, or the shard was pinned, tokyo kept leading and
their reads stayed remote.

**Cause.** Reports of demand used only the cut link, and only regions with a replica counted. Under a pin, the new leader handed back before it knew the demand.

**Fix.** Reports are relayed. Every region with recent requests counts, as do a pin's regions. A leader that does not know the demand yet hands off to no voter
with a cut link. The policy `static` collects no demand, so there only pins count.

**Test.** `TestLeaderLeavesACutLinkToItsUsers` in `internal/placement/controller`.

**Cost.** Reasoned: a cut link between two regions of a pin now moves an idle shard too.
