# A Go client's message overtook that of its earlier block

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** With two nodes in the region, the later message arrived first in 6 to 14 of 48 rounds.

**Cause.** A block that wrote went to its shard's owner, and other messages to the publisher's node. A node orders only its own.

**Fix.** Every request with a message goes to the publisher's node, with `CLIENT PUBLISHER`. The client resets that afterwards, because a pooled connection with an outdated epoch would discard a later script's messages.

**Test.** `TestBlockPublishesAtThePublishersNode`.

**Cost.** Such a block takes two more round trips to its node, may be forwarded within the region, and waits up to 1 s after a change of the publisher's node.

**Limits.** The messages of scripts have no order with the others, because the client cannot know that a script publishes.
