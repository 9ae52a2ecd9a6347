# Revoking one channel ended all channels of a Go subscription

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** After the reconnect, 0 of 20 messages of the permitted channel arrived.

**Cause.** go-redis repeats all names in one command, which a node refuses whole. The client separated only invalid names.

**Fix.** Each name gets its own command.

**Test.** `TestForbiddenChannelEndsNoOtherSubscriptionAtAFailover`.

**Cost.** One pipelined command per name, instead of one per 1,000 names.
