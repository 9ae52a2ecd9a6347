# Django Channels reorders the messages of a synchronous sender

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** Behind the regional address, the second of two `async_to_sync(layer.group_send)` calls arrived first in 52 of 60 rounds, after a message of 256 KiB.

**Cause.** Each such call has its own event loop and connection, which the load balancer gives to another node. Only the messages of one connection have an order.

**Fix.** `sunkv_channels.py` publishes all messages of a layer on one connection, from a thread of its own. All 60 rounds are now in order.

**Cost.** One thread per process, and its calls wait for each other. A reconnect to another node can still reorder the messages in transit.

**Test.** `check_channels_redis.py` in `TestApplicationLibrariesWorkBetweenRegions` counts the connections, and fails without the fix.
