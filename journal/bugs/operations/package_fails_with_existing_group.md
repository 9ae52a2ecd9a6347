# The package did not install if only the group `sunkv` existed

Status: fixed

**Found by** a review of the assumptions about other systems (a model).

**Symptom.** The package's script exited with 9.

**Cause.** `useradd --user-group` refuses an existing group.

**Fix.** The script creates the group and the user separately.

**Test.** None in CI. Both scripts ran with the real `useradd` and `groupadd` on the account files of a temporary directory. With the group, only the former script failed, and without it, neither did.
