# A renewal by root changed the owner of the files

Status: fixed

**Found by** an independent check of the fixes to backups, security and the Go client (a model).

**Symptom.** The node's user could no longer read them.

**Cause.** The [atomic replacement](failed_renewal_erases_client_password.md) created new files. No release had this bug.

**Fix.** A new file takes the owner of the one that it replaces.

**Test.** `TestRenewalKeepsTheOwner`, as root.

**Cost.** None.
