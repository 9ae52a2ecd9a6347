# The command that follows a refusal after a pause is refused too

Status: fixed

**Found by** an intermittent failure of `TestChangeOfUsersBehindASlowOneIsRefused` on a busy machine.

**Symptom.** A write that a client sent only after it had got `UNAVAILABLE` for paused input got that reply too: in 38 of 360 runs that shared one core, and in none with the fix.

**Cause.** The connection sent its replies before it checked that its socket was empty. A fast client had refilled it by then.

**Fix.** That check also precedes the replies.

**Test.** `TestChangeOfUsersBehindASlowOneIsRefused`, with 120 concurrent processes on one core.
