# table.remove moves keys beyond the sequence, without a charge

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** With `t = {'a', 'b', 'c'}` and `t[100] = 'x'`, `table.remove(t, 1)` moved `'x'` to `t[99]`. A loop of such calls with `t[65535]` stopped the shard for 17 s.

**Cause.** The engine's `Remove` shifts the whole array part, and only the sequence was charged.

**Fix.** From version 6, that function is used only if the sequence fills the array part.

**Test.** `TestTableRemoveMovesNoIndexBeyondTheSequence`.
