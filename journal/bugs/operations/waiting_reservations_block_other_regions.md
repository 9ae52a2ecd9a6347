# Waiting reservations blocked those of other regions

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** While two tools waited for one node, a third could reserve no node of another region for 60 s.

**Cause.** Each attempt was stored before its check, which took 2 s to fail, so the ledger was never empty.

**Fix.** An attempt is checked, stored, and checked again. Only the second check makes the stop safe.

**Test.** `TestWaitingRequestBlocksNoOtherRegion`.

**Cost.** A reservation takes one more check.
