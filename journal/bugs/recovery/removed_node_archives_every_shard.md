# A removed node archived every shard
Status: fixed

An independent check (a model) found this in the first version of [another fix](../rollback/unnamed_nodes_serve_after_accepted_loss.md).
Any orphan of an earlier term epoch was archived. `TestRemovedNodeArchivesNothingIfNoWriteWasLost` shows it.
