# With `link_mbit_s` far too high, a mass arrival still failed writes

Status: fixed

**Found by** an independent check of [the message budget](../../message-budget.md) (a model), on real processes.

**Symptom.** On links of 1 Mbit/s with `link_mbit_s` at 1000, 2% to 4% of the home region's writes failed in bursts, for the whole arrival.

**Cause.** No queue lowered a budget below a sixteenth of the configured capacity. Whenever the queue had drained, all waiting steps started at once.

**Fix.** A queue of 400 ms beyond the limit lowers the rate to 85% of the traffic that was measured during it, and removes that floor.

**Failed attempt.** With fast growth from 6 s after a queue, the lower rate overshot again, by 1.3 s. Growth now stays slow for 12 s.

**Test.** `TestBudgetFindsTheCapacity`, whose queue was 4 s with a capacity that is configured 1,000 times too high. On real processes, 0 of 2,473 writes fail from 10 s after the arrival.

**Cost.** A wave's first burst still follows the configured capacity, and can delay writes until its queue has drained.
