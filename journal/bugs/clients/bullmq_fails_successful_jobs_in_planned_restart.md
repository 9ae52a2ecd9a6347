# A planned restart makes BullMQ store successful jobs as failed

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** After SIGTERM to the workers' node, 7 and 12 of 600 successful jobs were `failed`, with the reason `the node is shutting down`.

**Cause.** A drain keeps idle connections open while a pop is pending, and refused each pop after 0.5 s. BullMQ's script that completes a job is a pop, and BullMQ takes any error reply as the job's failure.

**Fix.** A connection of ioredis or node-redis closes before such a pop, after its earlier replies. ioredis then sends the pop to another node. A pop that such a connection has accepted may start for another 0.5 s.
A block still gets the error, because its library could resend it without its `WATCH`.

**Test.** `TestDrainClosesASharedConnectionInsteadOfRefusingItsPop`.
