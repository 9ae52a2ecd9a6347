# The fault suite on real processes

**Problem.** The simulator has no sockets, no Pebble and no processor time. `sunkv bench` has them, but replays a fixed
scenario whose shards move a few times a day.

**Choice.** Go tests on the development cluster that reuse the benchmark's client and checker (`bench.Recorder`), and pin every
shard to another region every 3 s. Generated scenarios were the alternative, but cannot wait for a state such as "a swap and a
handoff are both under way", or damage a file. One test serves as the short and the long version, so the long runs cannot rot.
Time and memory bounds are asserted only with `-bounds`. A stalled and a full disk are a frozen and a filled ext4 volume, which
needs root but no hook in the node.

**What it found.** No run had a wrong answer. It found [a way to get one](corrupt-manifest.md), [overload](overload.md) that spread
to other shards and outlasted its cause, and this:

## Heartbeats waited behind 20,000 timers

In virtual time, a failover of 20,000 shards was within 5 s. On real processes it took 5.7, 5.1 and 4.1 s, and each time
four more promises expired than the dead node explained, about 3.7 s in. Guesses were a slow sync on the shared disk, and unanswered
revocations. Logging the cause of each expiry showed neither: all four were promises to the node that won the elections, and
it was responsive. Its loop runs 256 timers per iteration, and the heartbeat's timer waited its turn behind the elections'.
Thousands of shards then elected a second time.

Raising the 256 would lengthen the iteration instead. One timer for all replicas would fix this case and not the router's timers.
The two timers of liveness now have a heap of their own. The next five runs took 4.4, 4.2, 4.2, 4.3 and 4.9 s. No such promise
expired in the four whose count was read. The margin to 5 s is thin.

What remains is processor time: elections start at 1.5 s, and the winner's loop is 90% busy for about 2.7 s, or 135 µs per shard.
No function dominates its profile. [mass-failover.md](mass-failover.md) continues from here.

## A pause of all nodes seemed not to feed itself

A benchmark on a starved machine once failed all requests for 25 s. The suspicion was a storm of elections that sustains itself on
narrow links. With 10,000 shards, 9 Mbit/s and 6,000 requests a second, after 3 s of SIGSTOP to all 12 nodes, writes resumed in
2.3, 3.6 and 4.0 s. That was after the fix above, and the original failure was not reproduced, so its cause is unproven.
It was later reproduced and fixed: see [mass-failover.md](mass-failover.md).

## Mistakes in the tests

- The wave test first counted joint replicas on all nodes. Behind a one-way cut, 22 followers stayed joint because they could not
  hear their leaders, which had left that configuration. It now asks each shard's leader.
- A node changes at most 256 shards at a time. Of 20,000 pinned shards, only hundreds are inside a step when the fault hits. Half of
  the shards get their new voter beforehand, so that swaps and handoffs coincide.
