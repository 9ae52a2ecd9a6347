# Independent check of the promises

**Problem.** The simulator, the fault suite and `sunkv bench` were written together with the product, so they can share its wrong assumptions.
`test/blackbox` was written from the promises, the user docs and `--help` alone. It imports no product package, has its own RESP client, and
drives `sunkv dev` through commands and signals.

## What is promised, and how it is checked

| Promise | Check |
| --- | --- |
| An acknowledged write survives the loss of a region, a disk, or all processes | Every object is read in every surviving region at the end. Short-lived and idle shards are read in one. |
| Reads and writes are linearizable; a session never goes backward, also across regions | Registers with unique values, counters and streams, on one clock. Lease holders get most reads, and each write is followed by a read at one. Thirty more shards are mostly idle. |
| A command or block is atomic | `MSET`/`MGET` and `HSET`/`HMGET` pairs. Transfers append to a stream, and each snapshot must equal the replay up to its version. |
| `REQUIRE`, `SET IFEQ` and `WATCH` are compare-and-set | At most one write replaces a value. `WATCH` also spans a drop. |
| `ONCE` applies at most once and repeats its reply | Attempts in other regions: concurrent, after a closed connection, after `UNKNOWN`, and up to 30 s later |
| `TRYAGAIN` and `UNAVAILABLE` are never applied; no other errors; no `TRYAGAIN` for `EXEC` | Every write but `INCR` has a unique token. A counter has an upper bound. |
| A pipeline takes effect in order within a shard | Mixed `XADD` and `XLEN`. Only commands that succeeded are compared. |
| Stream ids increase; `XREAD BLOCK` neither skips nor repeats | Readers that change region are compared with the final stream. |
| An expired or deleted key never returns; one wrong clock expires nothing early | Keys that are written once, with a tolerance of 1 s and 5% |
| The first write creates one shard; a missing shard reads as empty | Two to five regions race for a new name every second. |
| After a drop, no request sees old data, and the name can be used again | A shard is dropped every few seconds under load and moves. |
| A backup is one state with all earlier writes | Each backup is restored, and checked as a read that spans the backup command. |
| Repair needs no operator | All long-lived shards have three live voters, and every shard accepts a write. |
| A reply within 2.5 s; service within 5 s of a failure; no error from a handoff, a rolling restart or a removal | Reported, and a failure only with `-strict-timing` |
| Pins and residency changes alter only speed | Both are random, and interrupt each other. |

Not checked here: the loss of unsynced writes (SIGKILL keeps the page cache), full or stalled disks, overload, TLS, the pacing of bulk
copies, oscillation, RESP3, cluster-mode clients, and a restore into a second cluster. Input limits, residency with a node down, and
`shard recover` were tried once by script, and matched the docs.

## Choice of checker

| Option | Result |
| --- | --- |
| Porcupine on the recorded history | Not tried. A paused node collects dozens of concurrent reads per key, and the search is exponential in them. It also names no culprit. |
| Unique values, so that the order follows from the replies | Chosen. It is polynomial, and prints the two to four operations that contradict each other. |

Porcupine is the reference instead: both must agree on 20,000 random small register histories. That test found a hole in my first version, which
accepted an unacknowledged compare-and-set on a value that was never written. Each of 32 corruptions of a valid history must trigger its rule.

## Findings

| # | Finding | State |
| --- | --- | --- |
| 1 | **Wrong answer.** `SET k`, `WATCH k`, `shard drop`, `SET k` by another client: `EXEC` succeeded and overwrote it. Found by script, then 13 to 25 times in each of seeds 12 to 15. | Fixed in 12455fc. Not seen since, nor across a restore. |
| 2 | After a disk loss, `status` said healthy while a shard had two voters. An operator could not tell when the next disk may be replaced. | Fixed in 0650afe: `shards_degraded` |
| 3 | All nodes were killed during a first write. The shard had a record and no replicas, so nothing repaired it. Two disk losses 100 s apart left the name unavailable for good (seed 5). | Fixed in 0650afe, except for a window of about 10 s |
| 4 | After faults, a restore ran at 0.13 Mbit/s for minutes on idle links (seed 6). 800 KB took 2.5 s before a cap of 8 s, and 34 s and 32 s after it. | Changed in 77551b1. No run has stalled since. After a real cap the budget stays low for 2 minutes by design (47 s for the same restore). |
| 5 | `shard show` on a shard without a quorum had not answered after 15 s. | Fixed in 68055db: it fails after about 5 s |

The window of finding 3: 240 first writes, SIGKILL of all nodes, and then a wipe of each node in turn, each once `status` was healthy. With the
first wipe 5 s after the kill, 33 names became unavailable (in that run, three later wipes went ahead despite `shards_leaderless`). With 20 s, none did.
No acknowledged write is involved, and `shard drop --force` frees the name. `status` has no warning for a shard of which no copy is left.

## Runs

The machine had 32 cores and other work, with load averages of 10 to over 1,000. Seeds 2 to 26 ran 90 to 240 s of load each, with 57,000 to
274,000 operations and 110 to 1,200 pins, on 6, 12 or 18 nodes, with and without delay and link caps.

| Seeds | Commits | Result |
| --- | --- | --- |
| 1 to 4, 7 to 10 | cc3e9a5 to c5ff0ba | Passed |
| 5, 6 | a4d95b7 | Findings 3 and 4. No wrong answer. |
| 11 | c5ff0ba | My error: it wiped a disk 9 s after destroying a region, having checked only the busy shards for repair. Ten shards lost their quorum, as documented. I stopped the run before its history was checked. |
| 12 to 17 | 9e734ce to 14f132d | Finding 1, and nothing else |
| 18 to 23 | 1f0c453, dcd0b36 | Passed |
| 24 to 26, with `-strict-timing` | 97e6555 | Passed |

No reply from a running node took over 2.75 s. Rolling restarts and removals (seeds 4 and 19), and single cut links (seed 16), caused no error
reply at all. Some shards acknowledged no write for 5 to 11 s. The gaps that I traced had two or more overlapping faults; I did not trace all.

## Running it

```sh
go test ./test/blackbox -run TestPromises -v -timeout 20m -seed 1 -duration 240s -faults all -shards 4 -nodes-per-region 2 -destroy-region
```

`-output-directory DIR` keeps the logs, the data and `history.jsonl`. A seed fixes the random choices, but not the timing.

## After the last fixes

`go test ./test/blackbox -run TestPromises -v -timeout 20m -seed S -duration 240s -faults all -shards 4 -nodes-per-region 2 -destroy-region`
passed with seeds 27, 28 and 29 at `fe2e93c` (172,000 to 186,000 operations each), and with seed 30 and 200 s after the one later
product change, the frontend's permits. The gaps in the docs about `shards_degraded`, about drop and about this check are closed.

## After the write buffer, attestations and admission control

The same command passed with seeds 52 and 53 at `65945e8` (171,000 and 178,000 operations), each alone on an 8-core machine, and with seed 51 and 180 s just before.
Seed 52 had write gaps of 9 to 10 s while two regions were cut off together for 8.4 s. Seed 51 had one of 5.3 s, while nodes of three regions were killed or cut off within 4 s; I did not trace it.
On a busy machine, seeds 41 and 45 had no wrong answer and gaps of up to 7.1 s, and seeds 42 (every batch buffered) and 44 (race detector) found nothing.

## After the work on speed and scale

Seeds 54 and 55 passed at 22d1d5b, with 351,666 operations and no wrong answer or timing violation. Seed 55 had two long gaps in its
writes, each ending within 1.4 s of its faults: 9.1 and 10.2 s on two shards under four overlapping faults and a destroyed region, and 7.6 to 8.0 s
on all four, probably because every node was killed while one region was isolated and another destroyed.

## Targeted schedules and operators' mistakes

Random faults had missed every loss at `0cdcc34`. These promises were added to the table above. A reply is now due within 1.8 s.

| Promise | Check |
| --- | --- |
| Six regions read locally, also during handoffs and swaps | Pins with up to five readers. The round `handoff` fails the old leader, the new one or a reader inside a move. |
| A read waits for every write that can change its reply | One sequential writer per stream, hash, set and sorted set, with trims and deletions. All regions read pages, members and counts during and right after each write. |
| A swapped, cloned, restored, unmounted or truncated directory loses nothing; `/readyz` then opens | `TestOperatorSchedules`, on `sunkv node` with default settings |
| A needless `shard recover`, `catalog recover`, `accept-loss`, `restore` or `init` changes nothing; no timeout gives up a disk | Its schedules `commands` and `drain` |
| Copies survive kills, and deltas carry deletions | `copy`: 16 MB visit each region twice, and every value is compared. Every run ends with `shard check`. |
| Directories of format 2 open whole after a crash | `TestUpgradeAfterCrash`: SIGKILL under load, and then 26 kills from 20 ms to 2 s into each node's start. I did not confirm that one fell inside the migration. |

A binary with the mutants `12_conflict_trim` and `12_conflict_membership` gave over 270 wrong replies in 40 s, of all four types.
Still not checked here: power loss, full disks, field expiry by elapsed time, and a needed catalog recovery under load.

| # | Finding | Change |
| --- | --- | --- |
| 6 | **Wrong answer.** After `accept-loss` or `node remove`, a learner, or one built from a retained copy, returned a write that the voters had lost. Reproduced in virtual time. | A waiver marks the learners of its shards, and the leader removes them. Older copies start again. A removal issues a waiver too. |
| 7 | **Lost write.** A draining node that fell silent was removed after the repair delay, which ended a rollback check. Reproduced in virtual time. | It becomes lost. Only a command for a silent node gives up its disk. |
| 8 | Three reverted restores and an unmounted volume left two nodes without contact for good (seed 2). Peers never again counted a witness whose snapshot had once answered as its successor. | The id is checked again when it responds. |
| 9 | Two voters with one damaged ancestor made a background check overwrite the good replica, and nothing was kept. | Without evidence from sizes or indexes, only `shard check` follows the majority. A damaged replica then serves until an operator acts on the warning. |
| 10 | `catalog recover` could hide a shard whose voters were all silent. | It needs `--force` then. A shard that the third voter and the surviving record shard both missed can still be hidden. |
| 11 | A joining node was known only to the member that tried to admit it, so `catalog recover` failed at random. | It announces itself at every join address. |
| 12 | `shard pin --wait` did not return for 120 s after the leader had arrived, while a voter was planned for an hour later (seed 6, in one of two runs). | Not traced. A matching hang in virtual time is fixed: a restart lost the request to stage. It did not recur in 400 later seeds of virtual time, each with 10 random pins beside hints, kills and power losses. |
| 13 | Writes to a new shard failed during a graceful restart of another node (seeds 101 and 104), on a busy machine. | Not traced. |

Options for finding 6:

| Option | Verdict |
| --- | --- |
| The learner's node takes a new id | It would take the voters of its other shards with it. |
| The learner fences itself at the first message of a leader | Built in `dedf524`, and wrong: 14 of 3,000 simulator seeds failed. Some learners had been promoted without knowing it, and leaders kept calling the others. |
| It restarts empty under its replica id | A former voter would forget its votes. |
| **It takes no entries, and asks the leader, which removes it or says that it is a voter** | Chosen. The same 3,000 seeds pass. |

A copy does not record its sources, so one waiver makes the next move of every retained copy a full one. Still not covered: a learner that the lost
entries had made a voter, if it heard nothing from the rolled-back node meanwhile.

| Runs, on a busy 32-core machine | Commit | Operations | Result |
| --- | --- | --- | --- |
| `TestPromises`, seeds 101 to 103 | `8be4f8a` | 374,000 | Passed |
| `TestUpgradeAfterCrash`, seeds 1 to 4; 5 and 8 | `8be4f8a`; `dedf524` | 203,000 | Passed |
| `TestOperatorSchedules`, seeds 1 and 2 | `8be4f8a` | 232,000 in seed 1 | Finding 8 in seed 2, whose history was not checked |
| The same, seeds 2 to 4; 6 and 7 | Shortly before `dedf524`; `dedf524` | 909,000 | Finding 12 ended seed 6 early. |
| `TestPromises`, seed 104 | `dedf524` | | Stopped: the test did not expect the new warning about pins to a destroyed region. |
| That again, and `TestOperatorSchedules` with seed 6 | `5bc996d` | 437,000 | Passed |

```sh
go test ./test/blackbox -v -timeout 20m -run OperatorSchedules -seed 1 -schedules all
go test ./test/blackbox -v -run Upgrade -seed 1 -old-binary PATH
go test ./test/blackbox -v -run TestPromises -seed 102 -faults handoff,handoff,lease -move-interval 15s -duration 150s -shards 3
```

## Second check

| Finding | Cause | Change |
| --- | --- | --- |
| 9 | A replica that was known to differ kept serving. | It is [quarantined](replica-checksums.md#quarantine). Replaced records are still not kept. |
| 10 | A creation needs only quorums, so any two silent disks can hold a shard that nothing else knows of. No evidence can rule that out. | `catalog recover` needs `--force` unless the operator has replaced each silent node, which its plan names as an accepted loss. |
| 6, a learner that lost entries had promoted | It takes itself for a voter. | Not closed. It needs an accepted loss, and the command's help now says so. Marking voters as suspect would stop their grants; not tried. |
| 13 | Reproduced in virtual time: 2 of about 2,200 first writes were late. A node that was shutting down became a new shard's first leader. | Another voter leads, and the drain notice also goes to the node's whole region. The shard's home is then that voter's region, as when the node is down. A creation in flight when the drain begins is not covered. |
| `TestLoadPerNodeInRegionsOfUnequalSize` had 46 to 60 contacts in seeds 1 to 5, against its limit of 56. | I first suspected gossip. The messages were subscriptions at substitutes, mostly from a few nodes: one that resumes from a pause suspects all its peers. | A leader subscribes there after 500 ms of silence. Seeds 1 to 10 have 26 to 35 contacts, and the limit is unchanged. |

Simulator seeds 9,300,000 to 9,301,999 passed with the first four changes, and the next 2,000 with all five.

| Changed test | Verdict |
| --- | --- |
| `TestMassFailoverKeepsReadLeases` lost two cases; `TestLeaderMovesOnlyToReadsThatWait` delayed its reads; `TestOperatorSchedules` lost `swap` by default | Restored |
| `TestCopyLeftOnEarlierMachineIsDetected` lost its check of the value | Its shard now has no quorum, so it checks the refusal and the surviving log. |
| `TestMachineReturnsAtPeak` only logged refusals after the failure | It requires none in the tenth second. They end after 8.1 s, which the guarantees now list as an exception. |
| `TestTailReadWaitsAtMostOneRoundTripToTheLeader` doubled a write's allowance | Weaker, and left: with the append delay, a write takes 5.5 ms more than its round trip. |
| The tests of the write-ahead log, tombstones, hints, checksums and health | As strict, or removed with their feature |

By reading, reusing an orphan's records is safe: they hold only committed entries, a waiver on either side prevents it, and a later waiver restarts the copy.

### Runs at `8edaaa7`

Each ran once, alone on a virtual machine with 8 AMD EPYC cores. None had a wrong answer or a lost write. **Three failed a bound on time or errors, and are not fixed.**

`faults.test -binary sunkv -test.v -test.parallel 1 -bounds -test.run FLAGS`:

| `FLAGS` | Result |
| --- | --- |
| `Random -seed 8101 -duration 5m -shard-count 600 -request-rate 2000 -min-handoffs-per-minute 5000 -actions pause,partition,partition_one_way,clock_step,clock_rate` | Passed: 8,168 handoffs a minute, 620,293 operations. Seed 7101: 8,045 and 635,469. |
| `Random -seed 8102 -duration 3m -shard-count 300 -request-rate 2000` | Passed: 4,449 handoffs a minute, 392,512 operations |
| `RegionIsKilled -seed 8103 -duration 60s -shard-count 600 -request-rate 2000` | Passed: writes resume in 2.7 s each time |
| `Wave -seed 8104 -shard-count 20000` | Passed. Source killed, target killed, link cut: leaders within 3.0, 1.9 and 1.2 s, writes within 3.4, 1.9 and 2.3 s |
| `InsideSteps -seed 8105 -shard-count 20000` | Passed: leaders within 2.6, 1.9 and 1.2 s, writes within 3.0, 1.8 and 2.2 s |
| `AllNodes -seed 8106 -shard-count 10000 -link-mbit-s 9 -request-rate 6000` | **Failed:** 6.9 s without a leader, against 5 s. Writes resume in 4.2 s. |
| The same with `AllLinks -seed 8107` | **Failed:** 6.9 s without a leader. Writes resume in 5.7 s. |
| `'Corrupt\|FailedWrite\|Disk' -seed 8108 -mount` | Passed |
| `Overload -seed 8109 -duration 12s` | Passed: replies within 1.95 s, 243 to 1,080 MiB |

`blackbox.test -binary sunkv -test.v -test.run FLAGS`:

| `FLAGS` | Result |
| --- | --- |
| `TestPromises -seed 8116 -duration 240s -faults all -shards 4 -nodes-per-region 2 -destroy-region`, and seed 8117 | Passed: 341,845 and 344,366 operations |
| `TestPromises -seed 8118 -faults handoff,handoff,lease -move-interval 15s -duration 150s -shards 3` | Passed: 155,444 |
| `OperatorSchedules -seed 8119 -schedules all` | Passed: 279,393 |
| `Upgrade -seed 8122 -old-binary PATH` | Passed: 28,400 |
| `TestPromises -seed 8123 -faults rolling -duration 120s -strict-timing` | Passed: 98,367 |
| The same with `-seed 8124 -nodes-per-region 2` | **Failed:** in 18 restarts, 2 of 92,302 requests got an error, both to one new shard as a node exited. So finding 13 has a further cause, which I did not trace. |

A build of the ancestor `1d955e4`, with the subscription delay, had passed `AllNodes` (4.8 s without a leader) and `AllLinks` (2.2 s) with seeds 7106 and 7107. Alternating it with
`8edaaa7` on two machines, `AllLinks -seed 8107` resumed writes in 4.2 against 5.1 s, and in 5.7 against 7.0 s. So both miss the bound at times, and `8edaaa7` was slower in both pairs.
The slower machine had only 8 to 14% of idle CPU around the fault. The cause is not isolated, and `0cdcc34` was not run there.

That build also failed the first row with seed 7101, at 2,300 handoffs a minute: the hold-down of a flapping node overrode pins. `a4f9fc1` fixed that.

### The slower recovery is a regression

`AllNodes` and `AllLinks` ran again with seed 8107, first with 0cdcc34 and then with 8edaaa7 on each of seven machines with 8 cores.

| Seconds | 0cdcc34 | 8edaaa7 |
| --- | --- | --- |
| `AllNodes`: until writes resume | 1.1, 1.7, 1.5 | 2.9, 3.0, 3.9 |
| Longest time without a leader | 3.8, 1.3, 3.0 | 4.0, 4.2, 4.6 |
| `AllLinks`: until writes resume | 3.9, 2.5, 4.8, 3.6 | **6.7**, 3.9, **8.0**, **7.7** |
| Longest time without a leader | 4.0, 1.7, 4.2, 3.1 | **10.7**, 3.5, **11.1**, **7.0** |

The new code lost every pair. The cause is not known. Untested candidates are the messages of read grants on 9 Mbit/s, resync rounds
sized by bytes, the reads that queue through a return, and the deadline of 1.8 s. The test's limit is unchanged.

### The last sweeps

At 8edaaa7, 4 of 100,000 fresh simulator seeds failed. All were faults of the product, and one elected two leaders in a term. 8881546, 4ba02ad and a8758e5 fix them.

At a8758e5, 1 of 100,100 other seeds failed, without a wrong answer: 116104158 accepted a write after 5.02 s, against 5 s. It is not diagnosed.

500 clients that read no reply kept a node under 1,536 MiB in ten runs at 8edaaa7. One run at a8758e5, beside another cluster, reached 2,556 MiB.
So that bound does not hold in general. The cause is not known.

## Two test changes, checked later

| Change | Verdict |
| --- | --- |
| `TestFullDisk` sends deletions | As strict: it adds load and keeps every assertion. Without them it fails after 5 minutes, because the node refuses growth and stays in service, as it should. With them it passes in 16 s. |
| Four tests of catalog recovery force it | Needed by the refusal of unreplaced silent nodes, and no assertion was removed. Three first expect that refusal, and fail without it. |

## Third check

A review of `ac33f75..0395596` found no lost write or wrong answer. These targeted runs, on real processes and a busy machine shortly before `0395596`, found none either.

| Target | Schedule | Result |
| --- | --- | --- |
| The filter of absent keys, and ingested loads | `load`, seed 1001: 139 MB are written, saved, and restored under 24 kills. | All values equal in six regions; 264,496 other operations |
| `sunkv recover`, `shard delete-archive` | `recover` and `commands`, seed 1002: one or two nodes are paused. | It refused each shard without a quorum; 145,444 operations |
| Archives, ingested spools | By script, twice: a damaged replica of 109 MB is rebuilt, and its node is killed six times. One kill fell inside the merge. | Replica and archive complete |
| Reply memory | By script: 450 clients pipeline large reads, and 30% of them reset their connection. | All replies right or refused; 0 bytes left in the budget |
| Two voters lose their last write | Virtual time | The third voter keeps it, since an entry leaves the leader only after its sync. |

### Simulator

No sweep passed whole. None had a wrong answer or a lost write.

| Commit | First seed | Failed |
| --- | --- | --- |
| `87de319` | 204,500,000 and 204,600,000 | 1 of 20,000 |
| `0395596` | 960,000,000 | 2 of 100,000 |
| `94d0f14` | 970,000,000 | 1 of 100,000 |
| `3f57cb5` | 980,000,000 | 3 of 100,000 |
| `22bca1a` | 991,000,000 | **1 of 66,000** |

| Seed | Cause | State |
| --- | --- | --- |
| 204605266, 960045561 | After a catalog election, a new shard's voters gave a stalled first voter 600 ms. | `2ad4f4a` counts from when it became responsive. It has no test of its own. |
| 960010679 | A leader returned from isolation after one voter was replaced and the other had failed. The removed voter's node counted as a responsive quorum, so it never stepped down, and ignored the candidate. | `94d0f14`. Its two schedules had no write for their whole 11 s before. |
| 970091284 | A node with an undestroyed replica ignored revocations for the next one. | `3f57cb5`. Its schedule held writes for 2.8 s before. |
| 980094450 | A catch-up never ended if its nearest source lacked tombstones and then lost its replica: that source was retried without a backoff. | `22bca1a` |
| 980022882 | A removed replica repeats a release every 450 ms although it is acknowledged. The grantor had run on an empty directory and returned. | **Open**, cause unknown. It also fails at `0395596`. |
| 980081887 | A first write took over 5 s, across an accepted loss, an election and the match of a new term epoch. | **Open**. It also fails at `0395596`. |
| 991051303 | With one node down, the catalog needed 4.5 s after a partition to record a new shard, so its first write took over 5 s. | **Open**, not traced further. It also fails at `0395596`. |

### Real processes

The flags are those of the runs at `8edaaa7`. Each ran alone on a virtual machine with 8 AMD EPYC cores, with seeds 9601 to 9624 at `0395596`, and 9702 to 9724 at `94d0f14`.
None had a wrong answer or a lost write. None was repeated at `3f57cb5` or `22bca1a`, which add three lines.

| Test | `0395596` | `94d0f14` |
| --- | --- | --- |
| `Random`, 5 minutes | Passed: 7,677 handoffs a minute, 627,002 operations | |
| `Random`, 3 minutes | Passed: 4,444 and 381,532 | Passed: 4,304 and 386,892 |
| `RegionIsKilled` | Passed: writes resume in 2.2 and 2.6 s | Passed: 2.3 and 2.4 s |
| `Wave`; `InsideSteps` | Passed: writes within 3.1 s; 3.2 s | |
| `TestAllNodes`: writes resume, longest time without a leader | Passed: 1.3, 3.6 s | Passed: 1.5, 3.7 s |
| `TestAllLinks` | Passed: 2.7, 3.1 s | **Failed: 5.07**, 3.3 s |
| The same with `-outage 15s`, three seeds | **Two failed:** 4.2, **6.7**; 3.0, 3.0; **7.4**, 3.8 s | |
| `'Corrupt\|FailedWrite\|Disk'`; `'RecoveryFrom\|AtPeak\|Shed'` | Passed | |
| `Overload` | Passed: replies within 2.26 s, 262 to 1,159 MiB | |
| `TestPromises -faults all` | Passed twice: 350,544 and 338,191 operations | Passed: 338,147 |
| `TestPromises -faults handoff,handoff,lease` | Passed: 163,879 | Passed: 167,896 |
| `OperatorSchedules -schedules all`; `Upgrade` | Passed: 489,220; 30,136 | |
| `TestPromises -faults rolling -strict-timing` | Passed: 95,798 | |
| The same with two nodes per region | Passed: 93,782 | **Failed:** 1 of 94,019 got `UNKNOWN` |

That request recreated a dropped shard while the other node of its region exited. I did not trace it further. Seed 9617 had a write gap of 10 s, during four overlapping faults.

To see whether the fixes slowed `TestAllLinks`, both builds then ran alternately on one machine. Three pairs do not settle it, and both come close to the bound.

| Seed | `0395596` | `94d0f14` |
| --- | --- | --- |
| 9707 | 3.0, 3.6 s | 4.0, **5.3** s |
| 9731 | 2.5, 2.5 s | 2.2, 2.8 s |
| 9732 | 4.7, 4.2 s | 4.4, 2.7 s |

A timeout above 10 s for isolated leaders would only move the slower recovery to longer outages, so it stays.

### Changed tests

| Change | Verdict |
| --- | --- |
| `TestRebootAfterCleanStopWaitsForNoVoter`, `TestRestartIsClearedByVoterThatFailedMeanwhile`, and the simulator's wait for learners | Less availability, by the new rollback rule. Other tests require a refusal in the former states. |
| `test/operations` repeats a `SET` or `MSET` after `UNKNOWN`; `TestHandoffWaitsUntilTargetHoldsLease` repeats its handoff | Weaker setups within the promises, with the same assertions |
| `TestForgottenVoteSeed`, `TestOnlyLargeReadsAreLimited`, the test of copy credit, three mutants | Replaced, or removed with their code |
| Functional process tests use 64 MiB caches; two client tests run without the emulator; one setup repeats its first write | Lighter setups, with the same assertions |
| All others from `ac33f75` to `22bca1a` | As strict or stricter |
