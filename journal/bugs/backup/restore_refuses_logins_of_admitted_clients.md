# Saved users could not log in while a restore was loading

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** Clients that were admitted as documented got `WRONGPASS` until the last shard was loaded.

**Cause.** The job restored the users last.

**Fix.** It restores them right after the reservations.

**Test.** `TestUsersAreRestoredBeforeTheShards`.
