# redis-py's cluster pipeline applies a write twice

Status: documented limit

**Found by.** An independent check of the client libraries (a model).

**Symptom.** With `retry=Retry(NoBackoff(), 0)`, one `XADD` in a pipeline added two entries when its node was paused for 4 s.

**Cause.** In redis-py 7.4, `PipelineStrategy._send_cluster_commands` in `redis/cluster.py` passes each command whose result is in `ERRORS_ALLOW_RETRY` to `parent_execute_command`.
That list includes `TimeoutError` and `ConnectionError`, and the step ignores `retry`.

**Fix.** A node now [refuses writes that waited during a pause](../commands/resumed_node_replays_acknowledged_write.md), which ends the case that was found.

**What remains.** If the first attempt is applied and its reply is lost, the write is still applied twice. No node can prevent that. The resend passes the original `c.args` on a new connection, possibly to another node,
and neither carries an id. Its bytes equal those of a second client that sends the same `INCR`, which must be applied. The loop over `attempt` depends on no option and no reply.
The guide now says to use `pipeline(transaction=True)` or a standalone client.

**Test.** `TestRedisPyOptionsApplyAWriteOnce` checks both, and shows the plain pipeline as an expected failure.

**Cost.** A pipeline with `transaction=True` covers one slot.

**Outcome.** It [shows on Valkey too](../../client-contract.md#bugs-of-the-clients), so the clients guide states it, and the server has no code for it.
