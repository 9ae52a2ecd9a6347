# A forwarded pipeline was partly refused on an idle link

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 10 Mbit/s, up to 104 of 600 pipelined writes were refused as an overload. The first fix of [R14](bug-R14.md) caused this, and no
release had it.

**Cause.** That fix lowered the smallest queue limit to 64 KiB. The transport counts up to 128 KiB of delivered bytes as queued, so the link idled.

**Fix.** The limit is 256 KiB again. Slower links are bounded by the unanswered writes instead, which replies release at once.

**Test.** `TestForwardedPipelineIsNotRefusedOnIdleLink`.

**Cost.** Below about 7 Mbit/s, forwarded writes whose commits take over 200 ms do not fill the link (reasoned).
