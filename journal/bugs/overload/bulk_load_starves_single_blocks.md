# A block of a bulk load is refused for over 10 s

Status: open

**Found by** the chat benchmark's preload of shards of 3 GB, whose retry was then raised to 2 minutes.

**Symptom.** A node refused one block of 3 MB for longer than 10 s. That was attributed to lagging compactions.

**Cause.** Not established at that size. In one run of 891 MB with 11 connections on a busy machine, the store logged no write stall, and the shard never paused for over 0.9 s.
Yet single blocks took up to 7.6 s: 137 attempts were refused as overloaded, and a repeated attempt has no precedence over a new one. A slower disk would lengthen that.

**Fix.** None was attempted. Use fewer connections per shard.

**Test.** None, because no run has shown the 10 s again.
