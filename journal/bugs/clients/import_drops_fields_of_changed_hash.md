# An import gave a changed small hash a state that it never had

Status: fixed

**Found by** an independent check of assumptions about other software (a model).

**Symptom.** Hashes that always had one field were missing in the copy.

**Cause.** The expiries of fields are read one round trip after the values, and a field that was deleted in between was omitted.

**Fix.** Such a hash is read again, up to ten times. The import then fails.

**Test.** `TestSmallHashThatLosesAFieldIsReadAgain`.

**Rejected.** Keeping the field without an expiry, which makes an expiring field permanent. A script would read both at once, but the documented user may not run one.

**Cost.** A hash that loses a field in every round trip now stops the import.
