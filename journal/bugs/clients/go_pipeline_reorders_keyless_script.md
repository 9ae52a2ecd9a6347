# The Go client's pipeline ran a script without keys out of order

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** `SET`, such a script and `GET` on one key of the shard `default` gave the right replies in 0 of 40 pipelines.

**Cause.** The script became a request of its own, which ran concurrently with the block of its shard.

**Fix.** It joins the block of the shard `default`.

**Test.** `TestScriptWithoutKeysKeepsItsOrderInTheDefaultShard`.

**Cost.** None. The reference allows such a script only the shard `default`.
