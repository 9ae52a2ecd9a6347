# Some forms of a pop are not detected, and lose their element

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** During a pause of 2.5 s, seven forms got `UNKNOWN` and then committed. Among them were a block of `SUNION` and `DEL`, `HGETEX` with a duration of 0, and a script with `SET ... GET`.

**Cause.** The reads and removals were lists of names, with a permissive default. Any comparison with `ARGV` made a script count as the release of a lock.

**Fix.** Both follow from the command table, with a list of exceptions. An expiry that may have passed is a removal. A script releases a lock only if it uses each string that it reads just for a comparison with `ARGV`.

**Cost.** More requests follow the rules of pops. A read with an overwrite, such as a block of `GET` and `SET`, is still no pop, and neither is a script that reads and calls `EXPIRE`: ordinary counters and locks have those forms.

**Tests.** `TestIsPop`, in which 14 cases fail with the earlier lists, and `TestEveryPopAndRemovalOfTheTableIsListed`.

**Regression.** An independent check of the fixes for commands (a model) found that the first rule took redsync's release, which compares its read with `false`, for a pop. That left 44 of 50 locks held after their clients had closed. A comparison with `false` or `nil` now keeps a script a release.
