# Mutation tests of the lease rules

**Problem.** A test of a safety rule proves nothing unless it fails without the rule, and the product must have no switch that turns a rule off.

**Applying a mutation.** Build tags would put the removed rules into the product's source. `go test -overlay` needs nothing there. `test/mutation/table_test.go` lists text
replacements, and plain `go test` checks that each still matches exactly once.

**Catching it.** Simulator seeds came first. With messages intercepted, 800 seeds still missed eight mutants: `1_per_boot`, `3_timeout_now`, `4_last_index`, `7_term`,
rule 10, rule 11 (a) and both of rule 11 (c). Each mutant now has a scripted schedule, nearly all in `test/hazards`, and must fail with a named finding: for a safety rule of the lease, a stale
read that the history checker reports. A build error, a panic or a missed precondition does not count. `-mutation-seed-count` still runs the seeds instead.

All 59 mutants are caught. Of the first 50, 31 are of safety rules, 13 of liveness rules, and 6 of durability and exactly-once writes. A run of 49 took 109 s on 6 cores, mostly to compile.

Most counterexamples must fit an election into one promise, so their links have a round trip of 20 ms. They drop shard messages and keep heartbeats, because a holder that
loses its leader releases everything after 750 ms (rule 20), which hides most removals.

## Mutants with a second patch

| Mutant | Second guard |
| --- | --- |
| `5_delayed_transfer` | A late transfer without rule 5 elects the target, but its grant as a follower still stops its commits (rule 6). `5_vote_restriction` removes rule 5 alone. |
| `11a_leader_grant` | Only a leader accepts a follower's grant (rule 7). |
| `22_tie_break` | The voter with the higher id also waits 200 ms before it campaigns. With that delay, 8 seeds split no vote. |

## Schedules that differ from the textbook one

| Rule | Why, and what the test does |
| --- | --- |
| 4, last index; 11, applied index | A leader grants only to a reader that has acknowledged something, and one append normally brings the whole log. A 300 KiB entry ends the append before the committed write. |
| 10 | Learners get no grants. An incoming voter does, and forms no quorum with the leader until the swap ends. |
| 11 (a) | Followers grant only to their leader, so no schedule produces the grant. The test injects one, which tests the holder's side alone. |
| 11 (c), outgoing half | A leader's grant to an incoming voter names the entry that ends the swap, so it is unusable before. The test elects the incoming voter, which then holds a follower's grant. |
| 11 (d) | A snapshot's configuration takes effect when Raft accepts it, so membership entries cannot vanish. What remains is a new grant that becomes usable before the records are merged. |
| 15 and 20, release | A leader refuses to swap itself out. The test elects the outgoing voter in the joint configuration, which then demotes itself. |
| 20, forget | Removing only `ForgetLeader` survived: both voters campaign anyway, which clears their leader. The mutant keeps following a leader to which no grant binds it. |

`log_sync` ends in a lasting outage and not in a reported lost write: after the power cut no write succeeds. `stored_commit_index` survived until the schedule let one
acknowledgement commit both the wrongly elected leader's first entry and a write; otherwise it applies the inherited swaps and steps down first.

## Mutants that later changes hid

Three mutants began to survive. Their patches are unchanged, and their schedules are stricter.

| Mutant | What hid it | Change of the schedule | Mutant fails |
| --- | --- | --- | --- |
| `3_campaign` | A restarted voter without a waiting request leaves the election to its former leader for 1.5 s more. | A write waits at the restarted voter. | 30 of 30 seeds |
| `log_sync` | One follower still had the entry after the power cut: any other synced batch also makes it durable. | Each follower stops as it sends its acknowledgement. | 30 of 30 |
| `erasure_orphan_as_base` | A catch-up discards a copy of an earlier term epoch. The new learner differs only if both guards are removed. | The copy is also checked before the catch-up. | 24 of 24 |

## Rules without a mutant

| Rule | Why |
| --- | --- |
| 6, acknowledgements of the current term only; 19 | No counterexample is known. |
| 17 | From reading the code: a leader sends no append or heartbeat to a silent peer, a follower forgets a leader to which it cannot grant, and a grant needs the promise that the rule checks. `16_response` covers the same fault. |
