# A planned restart makes Celery lose accepted tasks

Status: partly fixed

**Found by** an independent check of frameworks under faults (a model), on real processes.

**Symptom.** In four planned restarts, 4 or 5 of 215 tasks never ran, although `task_acks_late` was set.

**Cause.** A stopping node closed a worker's idle subscriber connection while that worker's `BRPOP` was committing. Celery then closes all its connections.

**Fix.** A stopping node starts no blocking pop, and closes idle connections only after its pops in flight are answered. It cannot know of a pop at another node, so behind a load balancer the guide turns off Celery's
remote control, which is the only use of that subscriber. Putting the element back was rejected, because it is not linearizable.

**Test.** `TestDrainClosesIdleConnectionsAfterThePopsInFlight`.
