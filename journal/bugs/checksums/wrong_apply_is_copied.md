# A wrong result that matches the record sum can reach all nodes

Status: open

- **Symptom.** All nodes return a wrong value, after a voter has copied it while the only intact one was down, or after a recovery from the replica that had it.
- **Cause.** A wrongly applied entry matches its own [record sum](../../record-sums.md). So does damage from before the shard had a sum, and a copy of a write that has read a lost or outdated record. Only an independent state reveals those.
- **Narrowed.** A write that reads a record with a wrong [hash](../../record-hashes.md) falsifies its replica's sum, so no copy of its effects matches. `TestValueThatWasDerivedFromDamageIsNotCopied` covers that.
- **Failed attempt.** The only known rule for the rest is to copy nothing until two voters agree. The trial used its weakest form: a copy is installed only while two other voters are reachable.
  That stopped the test's shard, as intended, but also shards without any damage. 6 of the 300 simulator seeds from 7100000 on then missed the bound of 5 s, against none without the rule,
  and `TestDeposedLeaderVotesForAVoterThatItDoesNotKnow` acknowledged no write for 11 s. One failed voter and one that lags beyond the log would stop a shard until the first returns, so the rule was undone.
  It also would not keep the wrong voter from serving its own result.
- **Mitigation.** A replaced intact voter archives its records when it returns. That archive, and a recovery's older copies, are compared with the newer state. They reveal nothing in a record that was written after their index, nor if the archive has lost a record or has several changed ones.
- **Test.** `TestCopiedWrongApplyIsNotServedWhileTheIntactVoterIsDown`, which is expected to fail.
