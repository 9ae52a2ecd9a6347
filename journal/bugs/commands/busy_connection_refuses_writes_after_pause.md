# A busy connection refused writes without end after a pause

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model). No release had this bug.

**Symptom.** After a pause of 2.5 s, a connection with four outstanding requests got `UNAVAILABLE` for every later write.

**Cause.** [The refusal of paused input](resumed_node_replays_acknowledged_write.md) ended only when the connection found its socket empty.

**Fix.** It also ends once the connection has read what its socket held at the end of the pause, and 1 s has passed for the input in the client's kernel.

**Test.** `TestConnectionThatIsNeverDrainedRecoversFromAPause`.

**Cost.** One system call per affected connection and pause.
