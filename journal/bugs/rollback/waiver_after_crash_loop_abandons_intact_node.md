# A waiver after a crash loop made an intact node take a new id
Status: fixed

An independent check (a model) found this in the first version of [another fix](crash_loop_hides_rollback.md).
The waiver omitted the archived first boot, which a peer knew without a check. `TestWaiverAfterCrashLoopListsFirstBoot` shows it.
