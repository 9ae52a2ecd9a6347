# An identical ONCE block with SCRIPT EXISTS got EXECABORT

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** The repeat of an applied block got `EXECABORT ONCE token ... was used with different commands`. It was not applied twice.

**Cause.** A block carries the replies that its node has computed, and the token's fingerprint covered them. That of `SCRIPT EXISTS` depends on the scripts that the node has at that time.

**Fix.** From version 6 on, the fingerprint covers only the length of that reply. The repeat gets the stored reply, with the first answer.
The other such commands are `PING`, `ECHO`, `SELECT`, `READONLY`, `READWRITE`, `UNWATCH` and `SCRIPT LOAD`. By reading, their replies depend only on their arguments.

**Rejected.** Refusing the subcommand after `ONCE`: the Go client adds a token to each writing block, so working calls would fail.

**Cost.** Two blocks with one token that differ only in the digests of `SCRIPT EXISTS` count as the same. A token that was stored before `upgrade finalize` keeps the bug.

**Test.** `TestRepeatWithAnotherReplyOfScriptExistsGetsItsStoredReply` fails without the fix.
