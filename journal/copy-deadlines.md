# Forecast copies: pauses and pace

**Problem.** In the cold waves of [real-sizes.md](real-sizes.md), large copies paused for 104 and 135 s without a log line, and all
others ran so fast that write p99 rose from 95 to 174 ms.

## The pause of 135 s

Wrong guesses, from the samples and the code: a full disk (two copies of different sizes stopped together), a lost timer of the scheduler, a stale load
report that raised the price (even the highest price is below the copy's value), and a lead time that shrinks as a copy progresses (the plan does not
know the progress). The estimator withdrew no copy in that scenario.

It did show the deadlines: 297 s for teams with history, 597 s for hints, and 65 to 105 minutes for quorum partners. A leader repeated a request after half of its
slack, here 148 s. A receiver dropped all requests of a leader that it suspected, however briefly, and the leader need not learn of that. In virtual time, one suspicion
withdraws a copy within 250 ms. That fits two copies from one region which stop and resume together. The old logs cannot prove it.

| Change | Why |
| --- | --- |
| A request ends only when its leader is lost, or after 10 minutes without a repetition | A successor usually needs the copy too. |
| A notice of readiness is retried while the leader is suspect | It was dropped, at the price of the same wait. |
| Requests repeat after an eighth of the slack or of their age | This bounds any other loss, such as a quick restart: 37 s here. |
| An unfinished copy outlives its plan by 15 scenario minutes | The other pause was a quorum partner that the plan dropped for 104 s. Its cause was not reproduced. |
| Every withdrawal is logged with its reason | |

Hysteresis in each choice of the planner was the alternative to the fourth row. It would have missed plans that change for a suspicion or an incomplete subscription.
The price is up to 15 minutes of a copy that nobody needs. Pins, repair, residency and `max_copies` still withdraw at once.

`go test ./internal/placement/controller -run BriefSuspicions -withdrawal.seeds 60` passes, with the planner told of 300 MB, 3 GB and 30 GB. The old code fails at each size.

`sunkv status` showed a third of the true rate, and a late copy, because it took the link of the first member instead of the one in use. An unused link has only an
equal share of the region's budget. Virtual time reproduced both.

## Pace

Half of the wave's bytes were for quorum partners with over an hour of notice, and ran at up to 107 MB/s per node.

| Option | Verdict |
| --- | --- |
| A fixed limit per node | It is too low for a late wave, or too high for an early one. |
| Start late, at the full rate | The disturbance only moves, and the slack is gone. |
| A multiple of the remaining bytes over the remaining time | It ends only at the deadline, and deadlines recede while users are late. |
| The lowest rate that meets a fixed target time for each copy | Chosen. |

The target is a third of the notice. Deadlines can be later than the arrival: a hint for 2 minutes from now got 10, because a forecast has steps of 15 minutes.
So the notice excludes one step, and the target is at least 90 scenario seconds away. That minimum is a judgement, made with the preset's 120 s in view. The first request of a user
ends the throttling, as does a missed target. The rate is never below 8 MB/s, so scenarios with slow links are unchanged. Prices still use the backlog at the full budget.

In a fluid model of 1 to 40 copies of 300 MB, 3 GB and 30 GB, with 2 minutes, 1 hour and 12 hours of notice and 30 seeds each, every wave ends within half of its notice or 90 s.

On real machines, the cold wave then had 0.72% of slow arrival reads and a write p99 of 101 ms, but an uneven rate: see [real-sizes.md](real-sizes.md#the-repetition-at-0395596).
