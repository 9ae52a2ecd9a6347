# A late reply of the catalog skipped writes inside a pipeline

Status: fixed

- **Found by** an independent check of request ordering (a model).
- **Symptom.** One connection pipelined 12 `SET key value XX` while another region created the shard with that key. The replies were `OK OK null null OK ...`, although nothing deleted the key.
- **Cause.** The router had asked the catalog before the shard existed, and learned the route while the reply was on its way. It then took "missing" for current, and ran the
  writes that were waiting in a backoff on an empty shard. The reply "reserved" likewise failed requests for a shard that had been restored meanwhile.
- **Fix.** `handleCatalogReply` ignores both replies if a route arrived during the call. A route that was known before the call is still forgotten, which is how a drop is noticed.
- **Test.** `TestLateAbsenceReplyDoesNotSkipWrites` in `internal/router`, for both replies.
- **Cost** (reasoned). If the route came from a replica that has missed a drop, the request needs a second lookup.
