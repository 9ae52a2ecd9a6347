# A node confirmed subscriptions before it had joined

Status: fixed

- **Found by** an independent check of subscribers on restarted nodes (a model).
- **Symptom.** A client subscribed just after its node had started on an empty directory. It missed the messages of up to 2 s after the confirmation, as in `3fe0432`.
- **Cause.** The node knew no region yet, so it waited for no directory.
- **Fix.** Such a node defers its subscriptions until it knows the regions, or until 5 s after its start. They count as unreachable from then on.
  A refusal was rejected, because a client that subscribes again after a reconnect need not retry.
- **Tests.** `TestSubscriberOfAJoiningNodeLosesNoMessage` and `TestNodeThatCannotJoinConfirmsSubscriptions`.
