# A delta spread the effect of a damaged record

Status: fixed

- **Found by** an independent check of [record sums](../../record-sums.md) (a model), on real processes. No release had this bug.
- **Symptom.** An acknowledged `SET` was missing on all nodes, and `shard check` reported `equal`.
- **Cause.** A voter skipped that write, because its `REQUIRE` read a damaged record. Its delta held neither record, and matched. The lagging voter that copied it counted as proven intact, and the replaced third voter left no archive.
- **Fix.** A replica that has copied records is no reference against a damaged one until it has equaled independent voters. Without those, it starts a check, a promotion scans, and a replaced voter is archived.
- **Test.** `TestCopiedEffectOfDamageIsNoReference`.
