# A planned stop lost a script's messages whose lookups outlasted it

Status: fixed

**Found by** a review of the manual's list of lost messages (a model).

**Symptom.** On real processes, a script published 400 messages to a channel that 15,000 costly patterns examine. It succeeded, its node got SIGTERM, and 124 messages arrived.

**Cause.** Only the publisher's node could look up the subscribers of [held messages](block_loses_message_without_directory.md), and it must exit within 20 s.

**Fix.** A node that still holds messages 3 s before its timeout stops sending them, waits until its earlier ones are acknowledged, and gives them to a successor. It prefers its own region, and skips the nodes that have announced a stop
in the last 20 s. The successor holds them as its own, but sends them with the origin's sequences, so that receivers keep their order. In the same case, the node exited after 16 s, and all 400 arrived in order within 62 s.

**Failed attempt.** A handoff at the start of the stop lost messages that the node would have sent itself. In virtual time, 604 of 1,000 arrived when the successor crashed, and 1 of 5 when the client published with a later epoch after the exit.
Without a handoff, all arrived in both cases.

**Cost.** Those two listed kinds of loss now apply to the messages that the node would have sent in its last 3 s. Adopted messages count against the successor's [32 MiB](held_messages_overflow.md).
A successor of the previous release discards them. The message has no gate, because they would be lost without it too.

**Tests.** `TestPlannedStopsLoseNoMessageWithASlowQuery`, `TestHandedOffMessagesFollowTheEarlierOnesOnASlowLink` and `TestNodeThatIsStillStoppingAdoptsNoMessage` fail without the handoff. The last also fails if a stopping node is chosen.
