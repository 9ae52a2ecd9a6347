# The probes allowed the stop of the last serving voter

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** After `shard check --keep`, two voters were quarantined. Both probes allowed the third to stop, and the shard then refused all requests.

**Cause.** The probes counted a quarantined voter as caught up.

**Fix.** They refuse while a remaining voter is quarantined, and name `sunkv shard check`. The quarantined voter's own node may still stop.

**Test.** `TestProbesCountNoQuarantinedVoter`.

**Cost.** A quarantined voter pauses a rolling restart until a check releases or rebuilds it.
