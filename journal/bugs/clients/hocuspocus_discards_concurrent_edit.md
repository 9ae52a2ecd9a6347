# Hocuspocus loses one of two edits that are saved in two regions within half a second

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** servers in tokyo and frankfurt have a document open. Each gets an edit and closes it, within 0.5 s of the other. `onStoreDocument` replaces the stored state, as the database extension does.
- **Symptom:** both `disconnect()` calls succeed. 31 of 40 reopened documents have only one edit. Valkey: 0 of 40.
- **Cause:** the extension assumes that edits spread faster than its lock. Its announcement of an edit follows the lock's `EVALSHA` on one connection and in one shard, so it waits for that write, which takes 325 ms in frankfurt.
  The edit then needs 1.5 round trips. A trace showed both outcomes: one server finds the lock taken and skips its store, or it gets the lock next and overwrites the other's edit. An edit that arrives later starts no store. sunkv lost no message, and its lock was correct.
  test/clients/testdata/libraries/hocuspocus.mjs waits 2 s between edits.
- **Repeated:** 3 of 3. Control (edits 3 s apart): 0 of 40, exit 0.
- **Same mistake:** see `hocuspocus_discards_edits_in_failover`. Users who keep the document open for the debounce of 2 s are not affected (by reading).
- **Untried fix:** in the guide, route each document to one server, or give a recipe that needs no lock: append each update to a stream, as in modeling.md's "Large documents".

**Test.** `test/knownbugs/testdata/slow/hocuspocus_discards_concurrent_edit.py`.
