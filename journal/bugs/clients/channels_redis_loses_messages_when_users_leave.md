# Django's channels_redis loses a connected user's messages whenever other users disconnect

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** a server in the leader's region, with frankfurt as a reader. One user gets a message every 2 s, and two other users of that process disconnect per second.
- **Symptom:** 12 to 14 of 40 messages never arrive, and no call fails. Valkey: 0 of 40. Without the distant reader, and with more users, it was 1 of 60.
- **Cause:** one consumer runs `BZPOPMIN` for its whole process, and its disconnect cancels that call and closes the connection. The pop is a write of 73 to 325 ms, which finishes regardless (internal/redis/server/blocking_write.go:124).
  The library then also needs a second write to save the element. On Valkey, both take a fraction of a millisecond.
- **Repeated:** 3 of 3. Control (no disconnects): exit 0.
- **Same mistake:** `celery_loses_tasks_in_planned_restart`. Also, each message takes four writes in sequence, so a whole process receives 1 to 3 messages a second. At 20 a second, `group_send` silently dropped 71 of 200 (one run).
- **Untried fix:** recommend `channels_redis.pubsub.RedisPubSubChannelLayer` in frameworks.md. It delivered all those 200 in order.

**Test.** `test/knownbugs/testdata/slow/channels_redis_loses_messages_when_users_leave.py`.
