# `sunkv certs` failed in a user namespace that does not map its group

Status: fixed

**Found by** a review of the fixes (a model).

**Symptom.** The command failed with `chown: invalid argument`, even in a new directory. No release had this bug.

**Cause.** [Keeping a file's owner](renewal_changes_owner_of_certificate_files.md) assigned its group too, which an unmapped group does not allow.

**Fix.** A group that cannot be assigned is an error only if it has other permissions than all other users, and the error names the file and the owner. All files of a directory are
prepared before any is replaced, so such an error no longer leaves a new certificate beside the old key.

**Test.** `TestRenewalWithUnmappedGroup` failed before the fix. It is skipped where user namespaces are unavailable.

**Cost.** None.
