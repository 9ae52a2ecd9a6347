# The event loop's time per write

**Problem.** On [96 machines](time-at-the-target-rate.md), the event loop was the limit. With 20 peers and uneven shards, few writes share a message or a sync.

## The fast path

The Raft library and the conversions around it took 23% of a leader's loop, and 28% of a follower's. A replica now does the steps of a stable term itself, and
replays them in the library before any other input.
