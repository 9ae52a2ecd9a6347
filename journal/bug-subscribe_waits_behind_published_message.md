# Subscribe waits behind published message

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `--link-mbit-s 2`. One client publishes one message of 1 MB to a remote subscriber. Another client of that node pipelines `SUBSCRIBE`,
`UNSUBSCRIBE` and `SET` in another shard.

**Symptom.** The replies take 4.26 s (2.92 s at 3 Mbit/s), which is the message's transmission time, and `SET` gets `UNAVAILABLE ... the deadline passed behind
earlier commands`. So does `GET`. 6 of 6 rounds. Control (1 kB): 0.3 to 0.5 s, `OK`.

**Cause.** `renewSession` in internal/pubsub/remote_directory.go resets `unansweredSince` while `ClassPubSub` has a backlog, and `runSubscribe` has no deadline.
Updates share that queue with messages. Later commands in the shard now wait for the confirmation (`addSubscription`, internal/redis/server/topic_order.go), and
their deadline runs meanwhile.

**Test.** `test/knownbugs/testdata/subscribe_waits_behind_published_message.py`, which is expected to fail. No fix has been attempted.
