# The chat event stream sent `reset` at every reconnection

Status: fixed

**Found by** an independent check of the chat example (a model).

**Symptom.** A reader whose `after` id was trimmed never got another message.

**Cause.** The event cleared the id, so the next request used `after` again.

**Fix.** The event carries the id of the stream's end.

**Test.** `TestEventStreamNamesTheIDToResumeFrom`.

**Cost.** None.
