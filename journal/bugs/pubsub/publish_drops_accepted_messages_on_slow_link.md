# PUBLISH discarded accepted messages on a slow link

Status: fixed

**Found by.** An independent check of publish and subscribe (a model).

**Symptom.** After one message of 1 MB at 5 Mbit/s, 34 of 100 small messages got the reply 1 and never arrived.

**Cause.** A window that was full for 1 s counted as a failed link.

**Fix.** A message waits for the window until its deadline, and then gets `UNAVAILABLE`. It skips only a node that the topology reports as failed. Likewise, a subscription keeps waiting for a directory whose updates are behind a backlog.

**Test.** `TestSlowLinkDeliversEveryAcceptedMessage`. The wait of a subscription has no test.

**Cost.** A slow region delays or fails its publishers' messages to all regions, for as long as its link is full (reasoned).
