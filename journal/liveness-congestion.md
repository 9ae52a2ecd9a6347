# Liveness traffic that sustains congestion

**Problem.** On 96 nodes with links of 18.6 Mbit/s, a region's return congested the links ([return-congestion.md](return-congestion.md)). Four minutes later, without any client, the cluster was still down.
The liveness class carried 6 to 8 Mbit/s per link instead of 0.25, each node had 77 to 89 peers instead of 30, and a quarter of each event loop told replicas of peer events.

## Reproduction

I used virtual time with 96 nodes, 960 shards, 100 reads per second, and a charge of 150 bytes per packet. For 25 s, each connection between regions alternated between up to 6 s
of delivery and a stall of up to 2 s. A slow link alone was a poor trigger: its queue is first in, first out, so responses keep arriving and few contacts close.
Every figure is from one seed. The rates are payload per link, in the last 5 s of the stalls.

| Links of 18 Mbit/s | Liveness class, kbit/s | Of that, beacons | Mean peers |
| --- | --- | --- | --- |
| Healthy | 159 | 22 | 25 |
| Before, and still growing | 4,142 | 3,552 | 47 |
| Paced lists | 980 | 380 | 48 |
| Also deferred substitutes | 545 | 211 | 30 |

| Links of 3 Mbit/s | Leaders of 960 at the end of the stalls | 10 s later | Queue 40 s later |
| --- | --- | --- | --- |
| Before | 25 | 27 | 4.4 s, and growing |
| Paced lists | 795 | 959 | 3 ms |
| Also deferred substitutes | 885 | 955 | 3 ms |

## Causes

1. **Attestations.** Every beacon carried up to 16 of the sender's own, and all that it stored about the receiver. Both lists grow with the flapping peers, and go to every peer.
2. **Extra beacons.** Each closed contact sent another beacon to all peers. Closings of one write now share one, and only while the budget lasts.
3. **Unhealthy peers.** Every heartbeat listed all of them.
4. **Peers that nobody needed stayed.** A silent or slow peer was asked for heartbeats, and asked back. A late heartbeat also created a deleted peer again for 30 s, and each late response caused another heartbeat.
   I found the last of those only because the test for the first two still failed.
5. **Substitutes.** One second of an owner's silence started copies to its substitutes, which then exchanged heartbeats with all members of those shards. The logs of 8 real nodes had 31,866 withdrawn copies.
   I had suspected gossip's extra watches and the router. A count of the callers of `Watch` in the first 5 s of stalls showed copies, new replicas and a few caches, but neither of those two.
6. **One scan of all replicas per peer event.** Events now share a pass, and passes are 4 ms apart per 1,024 replicas, up to 50 ms.

`TestLivenessTrafficIsBoundedWhilePeersFlap` has 48 nodes and 12 s of stalls. Each row turns off one change and keeps the others.

| Change that is off | Bytes of heartbeats and rollback messages, relative to healthy | Peers of all nodes, from 720 |
| --- | --- | --- |
| None | 2.84 | 873 |
| Pacing of own attestations | 3.68 | 850 |
| Pacing of relayed attestations | 3.49 | 875 |
| Shared extra beacons | 2.89 | 862 |
| Pacing of unhealthy peers | 2.94 | 872 |
| Deferred substitutes | 4.34 | 1,252 |

The two small gains are larger in a collapse. At 96 nodes with a queue of a minute, heartbeats took 385 kbit/s before and 95 with pacing. Causes 4 and 6 have tests of their own, but no figure from a cluster.

## Why pacing loses no evidence

An attestation that a third node relays does two things at its subject: it clears a silent attester, or it shows that the disk is old. Without it, the replica waits for the attester under rule 4 of
[rollback detection](../docs/internals/rollback.md). A revoked attestation that a relay keeps for longer is ignored, as it always had to be when its attester failed before it could withdraw it.
Sequences, revocations, relayed positions and the attestation about the receiver itself are not paced.

The cost was availability. While its burst was spent, a new attestation reached third nodes up to 4 s late. It [now goes in the next beacon](bugs/rollback/r93_paced_attestation_is_lost_with_attester.md).

| Option | Verdict |
| --- | --- |
| Send a list only when it changes | Under flapping it changes with every tick, and a lost message needs a repetition. |
| Acknowledge a digest of each list | It saves only the repetitions, at the price of more state in both nodes. |
| Shorter node ids in the list of unhealthy peers | A collision would be permanent for that pair of nodes. |
| **A byte budget per list and peer, with changes first** | Kept. A list of one or two entries is still repeated within a second. |

## Not done

- An index from peer to replicas. A pass still visits all replicas, but at a bounded rate.
- Checks and relayed positions are not paced. They took about 60 of the 545 kbit/s.
- Substitutes that start in the first seconds, before enough peers are unstable, still add a fifth to the peers. If all links nearly stop at once, the peers are silent instead of unstable,
  and copies still start: 96 nodes went from 25 to 40 peers while a queue of a minute delivered their requests.
- Nothing here was measured at 1,002 nodes.
