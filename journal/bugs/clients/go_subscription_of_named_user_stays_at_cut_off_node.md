# A Go subscription never leaves a node that refuses its login

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** A new subscription of a named user got no message in 45 s while the nearest region was cut off.

**Cause.** The client chose the first node that accepted a connection. go-redis closed that connection at the login's `TRYAGAIN`, which counted as no failure, and dialed again.

**Fix.** The client logs in before it gives a connection to go-redis, and takes any temporary refusal for a failure of that node.

**Cost.** One more round trip per connection of a subscription.

**Test.** `TestSubscriptionLeavesANodeThatRefusesLogins`.
