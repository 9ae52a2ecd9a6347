# A removed node archived every shard
Status: fixed

An independent check (a model) found this in the first version of [another fix](bug-R3.md).
Any orphan of an earlier term epoch was archived. `TestRemovedNodeArchivesNothingIfNoWriteWasLost` shows it.
