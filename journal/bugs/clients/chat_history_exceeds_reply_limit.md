# Accepted posts made the chat history fail

Status: fixed

**Found by** an independent check of the chat example (a model).

**Symptom.** After 50 posts of invalid UTF-8, the history exceeded the reply limit.

**Cause.** Decoding tripled each invalid byte, and only the request had a limit.

**Fix.** Invalid UTF-8 gets status 400, so no body is larger than its request.

**Test.** `TestInvalidUTF8IsRefused`.

**Cost.** None.
