# A node with many subscriptions stopped when another node restarted

Status: fixed

**Found by.** An independent check of overload (a model).

**Symptom.** With 400,000 subscriptions, a peer's restart or the subscriber's disconnect stopped the node for 7 to 27 s.

**Cause.** The registrar visited and sorted all topics in one callback after each change of the topology, for each new session and for a closed connection. A directory ended a session in one callback too.

**Fix.** Topics are kept by slot, and a change of the topology compares only each slot's directories. A slot is transferred with a cursor, as fast as its directory acknowledges. Commands, waiters and ended sessions are handled 256 items at a time.
A suspect directory keeps its slots. After 10 s its state is discarded whole, and a generation number makes it start anew.

**Test.** `TestManySubscriptionsAreHandledInBoundedSteps`. `TestDirectoriesConvergeAfterRandomChangesAndFaults` checks the new registrar under faults. On real processes, the slowest write now takes 0.1 s.

**Cost.** New fields in peer messages. Up to 128 KiB of registrations are in flight to a directory, instead of 16 KiB. A subscription waits for all earlier changes to its directories.
One callback still sorts the slots in use, of which there are at most 16,384.
