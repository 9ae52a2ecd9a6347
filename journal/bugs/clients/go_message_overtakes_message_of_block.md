# A Go client's message overtook that of its earlier block

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** With two nodes in the region, the later message arrived first in 6 to 14 of 48 rounds.

**Cause.** A block that wrote went to its shard's owner, and other messages to the publisher's node. A node orders only its own.

**Fix.** Every request with a message goes to the publisher's node, with `CLIENT PUBLISHER`. The client resets that afterwards, because a pooled connection with an outdated epoch would discard a later script's messages.

**Test.** `TestBlockPublishesAtThePublishersNode`.

**Failed attempt.** A refused block first changed the publisher's node, as a refused `PUBLISH` does. An independent check of the fix (a model) showed that one full shard then delayed all blocks with messages by 1 s. A write now neither changes that node nor waits (`TestRefusedBlockDoesNotChangeThePublishersNode`).

**Cost.** Such a block takes two more round trips to its node, and may be forwarded within the region.

**Limits.** The messages of scripts have no order with the others, because the client cannot know that a script publishes. Nor have those of a block that is failing over.
