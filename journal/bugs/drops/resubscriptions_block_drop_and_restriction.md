# Busy caches kept a drop or a restriction from committing

Status: fixed

- **Found by** an independent history check with drops, restores and restrictions under reads (a model).
- **Symptom.** Three regions read a shard from leased caches. A drop, or a restriction that excluded those regions, then never committed, and the shard accepted no write while the reads went on. It took no fault.
- **Cause.** A cache erases itself at the notice of such an entry, without acknowledging it. Its next read subscribed again, and the leader, which checked only its applied settings, granted again.
  The commit needed a moment without any such grant, and the caches' cycles overlapped.
- **Fix.** The leader also refuses a subscription that its proposed settings would erase. That includes a quarantine.
- **Test.** `TestEntryThatErasesBusyCachesCommits`.
