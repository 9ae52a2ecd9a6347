# R9: writes resume late after all links fail

Status: open

**Found by** the project's own fault tests (a model), recorded in [mass-recovery.md](mass-recovery.md) and [independent-check.md](independent-check.md).

**Symptom.** After all links between regions fail for 15 s under load, writes resume in up to 7.4 s, against 5 s. After a short outage they took up to 5.07 s.

**Cause.** Leaders step down after 10 s of isolation, so all shards hold elections at once. Requests wait behind that work.

**Test.** `TestWritesResumeAfterLongFailureOfLinksAtPeak` in `test/faults` is expected to fail: 6.7 s with 1,500 shards on 1 Mbit/s. It showed on 3 of 4 other seeds.
In its virtual time only the links are limited, whereas the original runs were limited by processors. Those need an idle machine, and were not repeated:

```sh
go test ./test/faults -parallel 1 -bounds -run TestAllLinks -shard-count 10000 -link-mbit-s 9 -request-rate 6000 -outage 15s
```

**Fix.** The linked entry has earlier improvements. No fix of the remainder has been attempted.

**Workaround.** Retry. Leave spare capacity on links and processors.
