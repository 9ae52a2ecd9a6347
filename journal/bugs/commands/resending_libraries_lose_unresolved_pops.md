# A failover loses a non-blocking pop of go-redis or Jedis

Status: partly fixed

**Found by** an independent check of the fixes of pops (a model).

**Symptom.** An `LPOP` of these libraries that was applied just before its leader failed got `UNKNOWN` after 1.8 s, and its element was gone.

**Cause.** By default, go-redis and JedisCluster close the connection and resend a command after their timeout. The node therefore did not wait for the result beyond its deadline.

**Fix.** The node waits until 0.2 s before the library's default timeout. That is 4.8 s from go-redis 9.22 on, which covers a failover, and 2.8 s before.

**What remains.** Jedis times out after 2 s, and go-redis before 9.22 after 3 s. A failover can take longer. Blocking pops and blocks with `ONCE` are unaffected.

**Why it has no fix.** If the leader has failed before its reply, the node cannot know whether the pop is committed until another has been elected. At the library's timeout, it has these choices:

- Reply. It lacks the element, so every reply loses it if the pop commits. Only `UNKNOWN` says so.
- Wait. The library closes the connection, which loses the same element without an error, and its repeat removes a second one.
- Give the element to that repeat. The repeat has a new connection and the bytes of any other pop, so the node cannot tell it from the call of another client. That client may already have seen
  the list without the element, which is not linearizable.
- Cancel the pop. That is a write, which needs the new leader too, and follows the pop in its log.

**Rejected.** Sending the start of a reply, byte by byte, to restart the library's timer. go-redis sets one deadline for a whole reply. Jedis may restart its timer with each byte, but the first byte fixes the reply's type before the result is known.
An error could then only be a closed connection, after which `JedisCluster` repeats the pop and hides a loss. It would also disable the application's timeout. This was not built, and Jedis itself was not run.

**Tests.** `TestPopOfGoRedisIsResolvedUntilJustBeforeItsTimeout`, and the expected failure `TestPopOfJedisIsResolvedThroughAFailover`.
