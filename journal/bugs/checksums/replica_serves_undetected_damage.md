# A replica serves a lost or outdated record until something scans it

Status: partly fixed

- **Symptom.** A read at a damaged replica returns the damaged value. That needs a software bug or faulty memory, because Pebble's checksums cover the disk.
- **Cause.** The [record sum](../../record-sums.md) is compared only by a scan, a copy or a backup, which can be a week away. A delta verifies only the changed records, so a retained copy could return with damage in another.
- **Fix.** A [hash in each record](../../record-hashes.md) stops a changed key or value at its first read. `TestReadOfADamagedRecordIsForwardedAndStartsTheRepair` covers that.
- **Changed headers.** One flipped bit could make a record look like one of an earlier release, which has no hash. On real processes, such reads returned null, `WRONGTYPE` or wrong elements.
  A missing hash now counts as damage in every shard that has a record sum without a sum epoch. Only shards that were created with version 5 or later have that, until `--keep`, so it needs no stored flag.
  `TestRecordWithAChangedHeaderIsNotServed` and `TestRecordsOfAnEarlierFormatNeedNoHash` cover both sides.
- **Leased caches.** Each page of a cache has a hash, and so have its buffered effects and fills. A read that reaches a changed page misses, and an update evicts that page instead of rewriting it.
  `TestChangedPageIsNeverServed` flips every bit of three pages. A lookup in a page of 28 KiB now takes about 1 µs more (0.8 to 1.7 µs, one run each on a busy machine).
- **Earlier formats.** From version 6 on, each replica with a sum epoch rewrites its records that lack hashes, and then stores a local mark with that epoch. A missing hash is damage there too from then on.
  `TestChangedRecordOfAnEarlierFormatIsNotServed` failed before. Each node reads those replicas once at 8 MiB/s and rewrites their old records, which takes about 3 days for 2 TB (reasoned).
- **Returned copies.** A retained copy is scanned while its learner catches up, and is fetched again if it does not match. `TestReturnedCopyIsScannedBeforeItServes` replaces an expected failure.
  The learner becomes ready a second later per 128 MiB, and all scans of a node share 256 MiB/s (reasoned). The node read the same bytes before, a minute later.
- **Still open.** A lost record has no hash to fail, and an outdated one has a valid hash. Only a second structure that every write updates and every lookup reads can reveal them at once.
  `TestLostRecordIsRepairedByACheck` has the expected failure.

## An attempt for lost records

A trial stored each record's hash again under a second key, in every write that changes the record sum and in every copy. A lookup compared the two, and a scan compared the count and the sum of both ranges.
With it, that test returned the right value, and the tests of the store, of staging, of the protocol and the simulator's 200 seeds passed. It was not kept:

- **It stopped existing shards.** On real processes, a cluster whose data the present code had written served no read, because each record lacked its second key. The trial had no migration.
  That needs another rewrite of all replicas behind a version gate, like the one for hashes, and is unbuilt.
- **`--keep` conflicts with it.** A lost record has no index to compare with the accepted one, so a kept replica refused its reads. The trial therefore turned the comparison off after `--keep`.
- Six other tests of checks and repairs failed, and were not traced. They may only depend on damage that no read notices.
- A fault that loses both keys, such as a lost batch, would still be served (reasoned). Only an index whose root is in the applied state covers that.

| CPU time of three voters per request, in two runs on a busy machine | Without | With |
| --- | --- | --- |
| `GET` | 6.7 and 6.8 µs | 13.3 and 14.2 µs |
| `XREVRANGE` of 50 entries | 32 and 34 µs | 59 and 88 µs |
| `SET` of 256 bytes | 110 and 112 µs | 157 and 164 µs |

The trial does not show that no fix exists. A complete one is a new stored format, at about those costs.
