# Dashboard data

## Problem

The dashboard needs each region's forecast against its actual demand, once a second in the demo, and must stay cheap at 1,000
nodes and 2 million shards. `/v1/status` asks every node across the links on every request, and waits 2 s for a dead one.

## Options

The rejected options were estimated, not built.

| Question | Option | Verdict |
| --- | --- | --- |
| Sum of forecasts | Add all outlooks for each request | 128 steps per record on the event loop: 1.5 million additions at 12,000 records a node. Rejected. |
| | Subtract the old outlook and add the new one at each change | Chosen. 256 additions per changed outlook. Steps that have begun are frozen, which gives the past forecast for free. A test compares it with the full sum over three days. |
| Collection | The serving node asks all nodes | 1,000 replies of several kB over the links, per viewer's node. Rejected. |
| | One fixed node per region sums it, and both levels cache | Chosen. In a test with 1,002 virtual nodes, six requests at four nodes caused one report per node, and the reply had 49,354 bytes. The demo's has 34,896. |
| History | Keep it in the browser | Empty for a day after each reload. Rejected for a ring of 225 steps per node. |
| Rendering | Replace the page at each poll | Loses focus and selection, and restarts animations. A 25-line update in place avoids that without a framework. |

## What looking at it found

- `shards_leaderless` appeared in both overview screenshots that I examined of a healthy demo. A voter knows no leader for a
  round trip in each handoff, so `sunkv status` called the cluster degraded in every wave. The warning now needs 750 ms.
- Link bars scaled to the capacity were invisible (0.1 of 20 Mbit/s). They are scaled to the busiest link, with the share as a number.
- Ranking shards by the session's rate put sessions of a few requests first, and kept them for 3 silent hours. The list now uses the
  decaying average.

## The late warning was wrong

With 24 idle shards of 400 kB, 12 kB/s of budget and users due in 10 hours, `sunkv status` said "24 of 24 late, deadline now".
The planner moves an idle leader as early as it can, and used that move as the copy's deadline. All such copies were overdue
from the start, so the count was wrong, and staging could not order them by deadline. The deadline is now the step at which 2% of the
region's lease value has accrued. The choice of voters is unchanged. The same run then said "9 of 24, in 8 h 24 min", which
matches the budget: 15 copies fit.

One demo run before and one after (other changes landed between them) had 99.73% and 99.76% fast arrival reads. That shows no harm,
and is no measurement of a gain.

My first test expected 13 late copies, from a capacity of 0.02 Mbit/s. That is below the smallest budget of a link, so the test now
uses 0.05 Mbit/s and an earlier arrival.

## Following the tutorial

`test/tutorial` runs the shell blocks of docs/guide/getting-started.md. Its first run failed at `sunkv init`, which did not wait for a
node that had just been started to listen. It does now. `sunkv shard delete` and other unknown subcommands printed help and
exited with 0.

122 spreadsheet variants of a demand file and a hints file, imported into a running cluster, gave no silent misread and no crash.
The 33 rejections all named their cause. Reading the code showed that the checks of a future start and of a shard's name counted
data rows instead of the file's rows, so they moved into the CSV reader.

## Top lists and cut links

The rejected options were estimated, not built.

- A counter per shard would grow with the shards that a node's clients use. Each node has two Misra-Gries summaries of 512 keys instead, for slow reads and for writes.
- Timing each local read would add a clock reading. A batch keeps its one reading, and stores runs of shard names, which reach the summary only if the batch was slow.
- A list of the largest shards that is updated on each write cannot follow a shard that shrinks. A batched scan on request can, and is cached for 1 ms per replica.
- Other regions' opinions of a silent region lag its failure by seconds, so they would call a dead region a cut link. Fetching its report through a third region proves that it runs.
