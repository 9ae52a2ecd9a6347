# Django's channels_redis loses a connected user's messages whenever other users disconnect

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** With `RedisChannelLayer`, 12 to 14 of 40 messages never reached a connected user while others disconnected. Valkey: 0 of 40.

**Cause.** One consumer runs `BZPOPMIN` for its whole process, and its disconnect cancels that call. The pop is a write of 73 to 325 ms, which finishes regardless. Putting the element back would not be linearizable.

**Fix.** The guide's only layer is now [`sunkv_channels.py`](../../../examples/frameworks/sunkv_channels.py), which uses pub/sub. `RedisChannelLayer` still loses messages, and the guide says not to use it.

**Cost.** Messages are not stored, so a process misses those sent while it reconnects.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `check_channels_faults.py`.
