# One publisher's messages arrived out of order

Status: partly fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** After a planned stop of its node, later messages overtook earlier ones.

**Cause.** A node replies to `PUBLISH` when it has queued the message, and orders only its own messages. The client chose a node for each message.

**Fix.** The client keeps its node while that works and no nearer region does, and waits one second before it uses another. Messages that a link holds for
longer can still be overtaken. An exact fix needs a publisher id and a sequence in each message, and has not been attempted.

**Test.** `TestPublisherWaitsBeforeItUsesAnotherNode`. `test/knownbugs` shows the remaining case, on a link of 10 kbit/s.

**Cost.** `Publish` waits up to a second at each change of its node.
