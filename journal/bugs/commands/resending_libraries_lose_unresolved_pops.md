# A failover loses a non-blocking pop of go-redis or Jedis

Status: partly fixed

**Found by** an independent check of the fixes of pops (a model).

**Symptom.** An `LPOP` of these libraries that was applied just before its leader failed got `UNKNOWN` after 1.8 s, and its element was gone.

**Cause.** By default, go-redis and JedisCluster close the connection and resend a command after their timeout. The node therefore did not wait for the result beyond its deadline.

**Fix.** The node waits until 0.2 s before the library's default timeout. That is 4.8 s from go-redis 9.22 on, which covers a failover, and 2.8 s before.

**What remains.** Jedis times out after 2 s. No reply of the node avoids the loss then: waiting longer loses the same element at the library's close, and its silent repeat removes a second one. The repeat carries nothing that
identifies it, and returning the element to a later pop is not linearizable. Blocking pops and blocks with `ONCE` are unaffected.

**Tests.** `TestPopOfGoRedisIsResolvedUntilJustBeforeItsTimeout`, and the expected failure `TestPopOfJedisIsResolvedThroughAFailover`.
