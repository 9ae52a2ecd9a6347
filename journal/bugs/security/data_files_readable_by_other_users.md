# Other local users could read the data files

Status: fixed

**Found by** an independent check of security (a model).

**Symptom.** In an existing directory of mode 0755 and with a umask of 022, as under systemd, the log and the tables had mode 0644.

**Cause.** The node set a mode only on a directory that it created.

**Fix.** The node sets its umask to 077, and at each start removes the permissions of the group and of others from the store's existing files. It refuses to start
if it cannot. The systemd unit also sets `StateDirectoryMode=0700`.

**Rejected.** Changing the mode of the directory: a mounted volume often belongs to another user, and the directory may hold other programs' files.

**Test.** `TestStoreFilesArePrivate` starts a real node with a umask of 0, and again on readable files. It failed before the fix.

**Cost** (reasoned). One `lstat` per file at the start. A program that copies the files must run as the node's user or as root.
