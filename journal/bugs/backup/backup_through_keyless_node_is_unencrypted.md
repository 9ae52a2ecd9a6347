# A backup through a node without the key was not encrypted

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** All nodes wrote plaintext, although two of three had the key.

**Cause.** The node that got the request alone chose the key.

**Fix.** The coordinator of a job without a key asks all live nodes for one. A node with a key refuses to write a backup without one. A node of version 5 does not answer that question.

**Test.** `TestBackupThroughANodeWithoutTheKeyWritesNoPlaintext`.
