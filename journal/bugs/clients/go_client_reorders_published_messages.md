# One publisher's messages arrived out of order

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** After a planned stop of its node, later messages overtook earlier ones.

**Cause.** A node replies to `PUBLISH` when it has queued the message, and orders only its own messages. The client chose a node for each message.

**Fix.** The client keeps its node while that works and no nearer region does, and waits one second before it uses another. With each message it sends `CLIENT
PUBLISHER id epoch`, where the epoch counts its changes of node. A subscriber's node discards a message that one of a later epoch has overtaken. A full link no
longer makes the client change its node.

**Test.** `TestPublisherWaitsBeforeItUsesAnotherNode`, `TestMessagesStayInOrderWhenTheClientChangesItsNode`, `TestLateMessageFromThePreviousNodeIsDiscarded` and
`TestPublisherKeepsItsNodeOnAFullLink` each failed without their part of the fix.

**Failed and rejected attempts.** The wait alone left inversions on a link of 10 kbit/s. A sequence number per message would discard the concurrent messages of
one client, which use several connections.

**Cost.** `Publish` waits up to a second at each change of its node, and messages that a link holds for longer than that can be lost. It sends about 60 more
bytes. A node remembers the epochs of at least the last 131,072 clients that changed their node.
