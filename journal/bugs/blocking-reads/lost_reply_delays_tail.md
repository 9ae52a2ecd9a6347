# A lost reply delayed a tail by 30 s

Status: fixed

**Found by** the project's own analysis (a model), recorded in [shared-tails.md](../../shared-tails.md).

**Symptom.** An idle `XTAIL` or `TailStream` got an entry up to 30 s late.

**Cause.** A forwarded read waits for up to 30 s, and the router did not notice a lost attempt or reply while heartbeats continued.

**Fix.** Every 2 s, a node lists its long waits to each node at which they wait. That node refuses those that it does not have, and their tails read again.

**Test.** `TestLongBlockedReadNoticesLostReply`.

**Cost.** One message per 2 s and node with such waits, of one or two bytes per wait (reasoned). Peer protocol 4.
