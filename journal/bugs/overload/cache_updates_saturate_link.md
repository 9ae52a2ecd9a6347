# The updates of leased caches saturated a link

Status: fixed

- **Found by** an independent review of leased caches (a model).
- **Symptom.** 24 shards got 1,280 one-byte writes a second to values of 15 KB, and a region behind a link of 20 Mbit/s read them from caches. 2,096 of 35,456 writes timed out, and so did one of a shard without a cache.
- **Cause.** Effects carry whole records, here 200 times the entry. Only each subscription had a limit, of 1 MiB at any capacity, and a cache resumed 5 s after it had exceeded that.
- **Fix.** Amplified effects share [a budget](../../../docs/internals/caches.md#subscriptions) per region, and omit their values beyond it. None of 46,768 writes then failed, with a p99 of 0.44 s against 0.31 s for small values.
  The budget is per leading node, so on a link that many nodes load, only late acknowledgements limit the values.
- **Test.** `TestAmplifiedEffectsDoNotSaturateALink`.
