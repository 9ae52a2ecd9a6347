# Retransmission of published messages

**Problem.** Forwarders were chosen from the reports of heartbeats. Two nodes without heartbeats lost every message while their link was cut, and at 167 nodes per region most pairs have none.
All others lost the messages before the detection, and some at each change of the path. Two further losses had no known cause: beside cut links on saturated processors, and at a node that reached only its own region.

## Options

| Option | Verdict |
| --- | --- |
| Start heartbeats when a connection fails | Not built. It adds peers during failures, and still loses the first seconds. |
| Acknowledgments from each subscriber's node | Not built. They would cross the link between regions once per node. |
| **Acknowledge each hop, and probe forwarders when replies stop** | No accepted message was lost in 300 seeds of changing one-way and two-way cuts. One of 300 seeds with pauses lost one, which is fixed below. |

## Design

- Each node numbers its messages to another, and keeps them until they are acknowledged, or none has been for 10 s. The receiver restores their order. Paths can then change freely, so the pause at each change and the delay of 2 s within a region are gone.
- A path is probed after its round trip plus 150 ms without a reply, and after twice that also through one node of each region. The first to answer becomes the forwarder. Replies return on the path of their request.
- A timeout retransmits only if the transport's queue is empty or the receiver reports a gap, since a slow link would otherwise carry each message twice.
- A new relay gets the unacknowledged messages of its predecessor.
- A message names the boot that registered each subscription. Another boot discards it, because a client that has reconnected may have it.

## The two unexplained losses

- **A node that reaches only its region.** Forwarders came only from third regions. Now the regions of both ends supply them too. `TestNodeThatReachesOnlyItsRegionLosesNoMessage` covers it.
- **Saturation.** Suspicion lost messages in three ways. A directory omitted the subscribers of a silent node, a change of relay reordered messages, and the second directory was the slot's substitute.
  That depends on whom a node suspects, so a publisher queried a node with which nobody had registered, and got "no subscribers". Now a silent node is only left out of the count, and the second directory is the next node of the region.
  A node that replaces a failed directory is trusted only 1.2 s after both have failed. `TestPausesBesideACutLinkLoseNoMessage` uses pauses in place of saturation.

Wrong guess: with retransmission alone, `TestChangingCutLinksLoseNoMessage` still lost up to 102 of 889 messages, and the rule about a node's boot was suspected. The cause was the substitute.

A new path first waited for its probes even if its link was reported cut. `TestMessagesBypassACutLink` then measured 301.5 ms against its limit of 300. Such a path now starts with a forwarder that the reports suggest.

Wrong guess: a replacement was first trusted 1.2 s after one directory had failed. Seed 154 lost a message when the other paused, since paused subscribers had not registered with the replacement.

## Measured on real processes

Six regions of two nodes shared 4 cores with 24 busy processes. Two publishers and six subscribers ran through twelve random cuts of 1 to 8 s between regions, in one or both directions. Each version ran once.

| Version | Lost deliveries | Longest delay |
| --- | --- | --- |
| 3fe0432 | 1,156 of 51,288 | 0.6 s |
| With retransmission | 0 of 56,688 | 2.4 s |

Three messages of 1 MB on a link of 2 Mbit/s put 3.002 MB on it, and none on another link.

An independent check (a model) then cut a whole region for 6 s, and lost 468 to 2,493 of about 127,000 deliveries. A sender still dropped what exceeded the window to a silent node.
It now keeps that, and sends it a window at a time after the partition; three runs lost none. `TestRegionThatReturnsFromAPartitionLosesNoMessage` fails without that.
Wrong guess: that segments behind a gap at a former relay overtook others. Discarding those changed nothing, but stays as a guard.

A second independent check (a model) found two more faults. The first result column has two runs, and the second one.

| Case | Before | Now |
| --- | --- | --- |
| 8 MB are published during a partition of 6 s, and drain at 10 Mbit/s. | 558 and 561 of 800 messages expired, 10 s after their publication. | None, since acknowledgments extend the retention. A write and a remote read on that link take a median of 397 ms, against 386 ms when it is idle. |
| A subscriber's node restarts eight times, after 0.05 or 1 s. | 2 and 1 duplicates, among 294 and 322 messages from before the new `SUBSCRIBE`. | None in 24,071 deliveries. |

Wrong guess: that the age of a segment identifies the messages of a previous boot. A new relay and a full window both sent old messages with an age of 0. The boot in the message replaces that rule.

In a region of seven nodes, four cuts of one link and two of all links from one node to other regions, of 14 s each, lost none of 271,458 deliveries.

## Costs and limits

A message costs about a quarter more CPU time. The table gives microseconds of all nodes per published message, less their idle rate. One publisher in `sunkv dev` sent 100 bytes to a subscriber in each of three regions.
The versions ran alternately on 4 cores of a busy machine, with 7% steal time. The cause has not been profiled.

| Offered load | 3fe0432 | With retransmission | Ratio of medians |
| --- | --- | --- | --- |
| 4,000 single messages in 8 s | 460, 462, 445 | 555, 505, 595 | 1.21 |
| 1,600 pipelines of 100 in 8 s | 41.2, 41.8, 39.9 | 52.1, 44.9, 52.5 | 1.26 |

The pipelines took 8.8 to 10.1 s, against 8.2 s with 3fe0432.

- One acknowledgment per 10 ms or 8 KiB of a busy stream, and a copy of the messages in flight: up to 32 MiB per stream, and 256 MiB in all beyond 256 KiB each.
- A path has at most one forwarder.
- A node that stops, also as planned, loses the messages that it keeps for an unreachable one.
- Publishers wait while a returned node gets its backlog.

## Review of the remaining losses

An independent check (a model) read the code. Messages that are not stored must be lost if their only holder or their subscriber fails, or a buffer is full. That did not cover three cases, which are fixed:
[a relay's crash](bugs/pubsub/crashed_relay_loses_acknowledged_messages.md), [half-full client buffers](bugs/pubsub/other_clients_disconnect_reading_subscriber.md) and [a planned stop](bugs/pubsub/planned_stop_loses_message_backlog.md).
