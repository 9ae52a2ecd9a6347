# An identical ONCE block with SCRIPT EXISTS got EXECABORT

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** The repeat of an applied block got `EXECABORT ONCE token ... was used with different commands`. It was not applied twice.

**Cause.** A block carries the replies that its node has computed, and the token's fingerprint covered them. That of `SCRIPT EXISTS` depends on the scripts that the node has at that time.

**Fix.** From version 6 on, a block also carries a hash of the digests, and the fingerprint covers that in place of the answers. The repeat gets the stored reply, with the first answer.
The other such commands are `PING`, `ECHO`, `SELECT`, `READONLY`, `READWRITE`, `UNWATCH` and `SCRIPT LOAD`. By reading, their replies depend only on their arguments.

**Regression.** At first, the fingerprint covered only the number of digests, so a block with other digests got the stored reply. A review of that fix (a model) found it.

**Rejected.** Refusing the subcommand after `ONCE`: the Go client adds a token to each writing block, so working calls would fail.

**Cost.** The digests have 32 bits of the fingerprint. A token that was stored before `upgrade finalize` keeps the bug. A node that has not learned of version 6 yet sends no hash, and its digests are not compared.

**Tests.** `TestRepeatWithAnotherReplyOfScriptExistsGetsItsStoredReply` fails without the fix, and without the hash. `TestRepeatWithScriptExistsMatchesAcrossAnUpgrade`.
