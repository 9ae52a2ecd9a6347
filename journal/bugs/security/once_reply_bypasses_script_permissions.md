# A repeated ONCE block returned a script's reply to another user

Status: fixed

**Found by** an independent check of access control (a model), on real processes.

**Symptom.** A user who knew the token and the block got the value of a key that its own patterns exclude.

**Cause.** The fingerprint omitted the user together with its permissions.

**Fix.** In version 6, the fingerprint of a script includes the user's name. Tokens from before the upgrade still match any user until they expire.

**Test.** `TestTokenOfAScriptBelongsToItsUser`.
