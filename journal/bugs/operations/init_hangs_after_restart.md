# Init hung after a restart
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** Nodes that were restarted before `sunkv init` waited for the catalog's first write for ever.

**Cause.** A node created its first replicas once, when it adopted the init record. On any boot but the first, the host ignores that until the witnesses have verified the disk, and those are known only from that record.

**Fix.** The creation is repeated on each tick until the catalog's first write. That also covers a crash between accepting the record and storing the replicas.

**Tests.** `TestInitAfterRestart` and `TestInitAfterRestartOfAcceptors`.

**Cost.** None.
