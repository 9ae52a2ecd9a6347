# A reconnect runs a block without its WATCH

Status: partly fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After a planned restart, four client configurations ran a block whose watched key had changed: GLIDE, ioredis with a user that may not run `CLIENT SETINFO`, ioredis with `disableClientInfo`, and ioredis 5.6.

**Cause.** These libraries reconnect silently. Only an accepted `LIB-NAME` of ioredis or node-redis made the node refuse `WATCH`.

**Fix.** The node records `LIB-NAME` even if it refuses the command, and refuses GLIDE's `WATCH` too. A stopping node keeps a watching connection open until its `EXEC` or for 5 s, and refuses a first `WATCH` after 0.5 s.

An ioredis without a name still loses its `WATCH` in a crash, or in a transaction that outlasts those 5 s, as on Valkey. Its block is indistinguishable from a plain one. Refusing `WATCH` for all unnamed clients would break Celery and RQ.
The costs are that GLIDE needs `REQUIRE`, a script or `--allow-shared-watch`, and that an abandoned `WATCH` delays a stop by 5 s.

**Test.** `TestDrainWaitsForTheBlockOfAWatch`, `TestWatchIsRefusedForGlideAndAfterARefusedLibraryName`. `TestGuideRecipesLoseNothingDuringFaults` runs the guide's recipe, `REQUIRE`, with such clients (`require-faults.mjs`).
`test/knownbugs/testdata/slow/r32_reconnect_loses_watch.py` shows the rest.
