# A false TRIMMED error after XDEL and a trim

Status: fixed

**Found by.** Independent checks of the commands and of the Go client (models).

**Symptom.** After `XDEL` of a stream's newest entry and a trim of all others, a reader that had seen those others got `TRIMMED`, and `TailStream` ended.

**Cause.** A trim of all entries recorded the highest id ever added as the last trimmed one.

**Fix.** It records the newest entry that exists. Entries that an earlier release logged keep their effect, and a stream that such a trim has emptied keeps its id until the next trim.

**Test.** `TestTrimmedErrorIgnoresDeletedLastEntry`.

**Cost.** One reverse seek in a trim that empties a stream (not measured). Data format 4.
