# An upgrade changed an error reply that ONCE stores

Status: fixed

**Found by.** An independent check of upgrades (a model).

**Symptom.** A follower applied an entry of 0cdcc34 after the upgrade, and its checksum then differed from the others'.

**Cause.** Two error texts had changed for entries of every format: that of the work limit, and that of `HSCAN NOSCORES`. `ONCE` stores them.

**Fix.** Entries of data format 2 keep their texts. A comparison of all error strings in both versions found no other that was changed.

**Test.** `TestLegacyPayloadsKeepTheirErrorTexts`.

**Cost.** None known. A replica that applied such an entry under 50749f6 differs until the token expires.
