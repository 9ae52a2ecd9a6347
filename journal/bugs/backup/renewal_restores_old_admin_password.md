# A renewal restored a replaced admin password

Status: fixed

**Found by** an independent check of security (a model).

**Symptom.** After the operator had replaced the password in `certs/node` and `certs/admin`, `sunkv certs` silently wrote the old one back.

**Cause.** It overwrote both from a third copy in `certs/authority`, which no document named. The client password had the same fault, also in its rotation
commands. All files were truncated before they were written, so a full disk could leave them empty.

**Fix.** These commands refuse, and change nothing, while any copy differs from that of the authority. The manual names all three files. Each file is synced and
renamed into place. A password that was replaced only on the machines, and in no file of the directory, remains unknown to the command.

**Test.** `TestReplacedPasswordIsNeverOverwritten` and `TestRenewalTruncatesNoFile`.

**Failed and rejected attempts.** Adopting the nodes' copy was rejected: the operator may instead have edited the authority's, and then the old password would
win.

**Cost.** A renewal after such a replacement needs one more edit. New dependency: renameio.
