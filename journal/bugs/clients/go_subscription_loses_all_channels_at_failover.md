# A subscription lost all its channels at a failover

Status: fixed

**Found by** an independent check of clients and commands (a model).

**Symptom.** A subscription with one refused name, or with 66,000 channels, received nothing after its node had stopped.

**Cause.** go-redis repeats all names in one command, which the node refuses whole.

**Fix.** The connection splits such a command into batches of 1,000 valid names, and sends each invalid name alone.

**Test.** `TestFailoverKeepsEveryValidSubscription`.

**Cost.** One more goroutine for each subscription.
