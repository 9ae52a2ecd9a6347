# A script's message was lost if it matched over 16 MiB of patterns

Status: fixed

**Found by** a review of the manual's list of lost messages (a model).

**Symptom.** On real processes, a script published two messages to a channel that 130,000 patterns of 249 bytes match. It succeeded, and no subscriber got either.

**Cause.** A message carries the patterns that it matches, so a query whose pages exceeded 16 MiB failed. A script that has taken effect cannot be refused.

**Fix.** The query stops at that size, the node sends the message for those patterns, and [holds](block_loses_message_without_directory.md) it for the rest. The later parts have a kind that no topic has,
so the channel's subscribers get only the first. By reading, the previous release delivers such parts in the same way. In the same case, each pattern and the channel got both messages once, in order.

**Cost.** The reply counts only the first part's subscribers. A directory of the previous release answers no query in pages, so a message beyond the work limit is still dropped while one is asked.

**Tests.** `TestMessagesOfAnAppliedRequestReachPatternsBeyondTheSizeOfOneMessage` fails without the fix. `TestHeldMessageBeyondTheWorkLimitOfOnePatternBlocksNoLaterMessage` replaces a test that expected this loss,
and still checks that a query which can never succeed is not repeated.
