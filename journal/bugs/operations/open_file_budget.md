# The store's budget of open files left some out

Status: fixed

**Found by** an independent check of resource limits (a model), by reading. It was not seen on a running node.

**Cause.** The table cache got the store's whole quarter of the open-file limit. Up to 40 log segments and 64 incoming tables came on top, out of the share of outgoing connections.

**Fix.** The table cache gets 104 files less. Pebble keeps at least 64 tables open, so the budget holds for an open-file limit from about 720. The manual asks for 1024.

**Failed attempt.** That alone failed the test on 32 processors. Each part of the table cache can hold two files more than its share, so those are now subtracted too.

**Test.** `TestOpenFileLimitCoversSegmentsAndBulkBatches` counts the descriptors. It failed before the fix.

**Cost** (reasoned). Under a low limit, tables are opened more often.
