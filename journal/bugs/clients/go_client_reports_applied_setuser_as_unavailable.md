# The Go client reports an applied ACL SETUSER as not applied

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** The context of `ACLSetUser` ended during the commit. The call returned `ErrUnavailable`, and the user existed.

**Cause.** The client took `ACL` for a read, so it also repeated a change after a timeout.

**Fix.** `ACL SETUSER` and `ACL DELUSER` are changes without a token, like `PUBLISH`: an attempt without a reply returns `ErrOutcomeUnknown`, and is not repeated.

**Test.** `TestChangeOfAUserWithoutAReplyIsUnknownAndNotRepeated`.
