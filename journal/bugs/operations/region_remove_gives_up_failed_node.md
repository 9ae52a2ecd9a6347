# A removal gave up the disk of a node that failed at its start

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** A node answered when `region remove` began, and failed within about a second. The command removed it as lost, and exited with 0.

**Cause.** The command remembered only the answers after the start of the removal.

**Fix.** A node that answered, or was live, at the first request counts as one that the operator did not know to be silent.

**Test.** `TestNodeRemoveFailsUnlessItsTargetDrains`.

**Cost.** To remove a node that has failed within the last seconds, the command must be run twice.
