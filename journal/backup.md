# Moving a backup in and out

**Problem.** A backup must be one state of a shard of any size, and neither it nor a restore may fill a link.

## Out

| Option | Verdict |
| --- | --- |
| Stage a copy to the asked node, and read that | It reuses the most code, but stores the shard in a region that it may not allow, and needs its size in free disk. Not built. |
| Staging's passes, written to the file | Resumable at another source, but the file would hold superseded records, and staging's receiver writes only to the store. Not built. |
| **Pull one storage snapshot under the same budget** | Chosen. A failed source restarts that one shard. |

## In

| Option | Verdict |
| --- | --- |
| Write a copy on one node, and let two learners stage it | Paced for free, but a group would have to start with one voter, which the membership rules forbid. Not built. |
| Replay Redis commands | Stream ids, tokens and versions would change, and clients would see a partial shard. Not built. |
| **Raw records through the log of a loading shard** | Chosen. Raft is not paced, so each batch first gets a permit from every member's link. |

## Pacing

8 MB over a link of 10 Mbit/s with a round trip of 60 ms, in virtual time, beside forwarded reads on the same link
(`go test ./internal/lifecycle -run Transfers -v`). "Off" grants every permit at once and keeps the window.

| Transfer | Pacing | Share of the link | Slowest read |
| --- | --- | --- | --- |
| backup | on | 82% | 101 ms |
| backup | off | 92% | 1,343 ms |
| restore | on | 39% | 93 ms |
| restore | off | 55% | 603 ms |

On real processes at 100 Mbit/s, with a machine load of about 65, 102 MB took 10.57, 10.69 and 10.76 s to back up, and
18.40, 18.50 and 18.40 s to restore.

A restore gets about half of what a backup does. The likely cause, not isolated: its bytes travel as replication, which the
budget counts as live traffic and subtracts. That errs on the safe side, so it stays. The 40 ms that a paced transfer can
add to a read fits the budget's burst of 50 ms; staging avoids that by also spacing its fragments at the sender.

Wrong guess: the first version of this test measured writes, and showed no harm from an unpaced backup (74 ms). The writes
had committed through the other follower, 10 ms further away.

## The file

One file, not a directory, so that one rename makes it atomic and a lost shard cannot go unnoticed. A tiny shard takes about
a second from 250 ms away, so 16 shards are fetched at a time (200 in 12.9 s), each through an unlinked temporary file. That
writes every byte twice.
