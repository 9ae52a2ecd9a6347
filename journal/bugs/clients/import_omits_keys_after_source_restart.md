# An import omitted unchanged keys after a restart of its source

Status: fixed

**Found by** an independent check of assumptions about other software (a model).

**Symptom.** 15,029 of 20,000 keys arrived, and the command exited with 0. A large hash lost a quarter of its fields in the same way.

**Cause.** go-redis repeated `SCAN` on a new connection. A cursor depends on the hash seed of one process.

**Fix.** Each new connection first compares `run_id` with that of the start, so no cursor reaches another process. The import fails, and the repeated command lists the keys again.

**Test.** `TestOtherServerAtTheAddressFailsTheScan`.

**Cost.** One `INFO` per connection. A restart now needs a second run.

**Limits.** A proxy that changes its backend within one connection is noticed only by the periodic `INFO`, which fails the run but may leave a checkpoint with an incomplete collection.
