# On a slow link, a backup missed shards with large values

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** At 5 Mbit/s, 16 of 20 shards with a value of 1 MB timed out.

**Cause.** A pull reserved 10 ms of the link's budget, but its chunk held at least one whole record.

**Fix.** A record spans as many paced chunks as it needs, and a seek names the offset within it.

**Test.** `TestBackupPacesLargeValues`.

**Cost.** Peer protocol 4. The file format is unchanged.
