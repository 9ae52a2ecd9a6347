# The S3 client made seven wrong assumptions about the service

Status: fixed

**Found by** a review of the assumptions about other systems (a model). All tests use a transport that records the request and sends nothing, so none has met AWS.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Requests for an AWS endpoint went to us-east-1. | The library replaces the host by that of the signing region, and of us-east-1 if it does not know the region. | The endpoint names the region, and an unknown region is refused. | `TestRequestsForAnAWSEndpointStayInItsRegion` |
| A load balancer's 404 failed a restore's shard as missing, without a retry. | The library takes any 404 for `NoSuchKey`. | Only an S3 error document reports a missing object. | `TestOnlyAnS3ErrorReportsAMissingObject` |
| One node with a wrong wall clock failed its shards. | Every 403 counted as permanent, including `RequestTimeTooSkewed`. | That code is retried, on other nodes too. | `TestSkewedClockIsNoErrorOfTheConfiguration` |
| A repeated deletion failed on some services. | They answer `NoSuchKey`, where AWS succeeds. | That counts as a success. | `TestDeletionOfAMissingObjectSucceeds` |
| A backup that extended an archived layer was complete, and did not restore. | Such an object keeps its size in a listing. | Its shard is saved in full. | `TestListingMarksArchivedObjects` |
| Below about 9 Mbit/s per node, no large shard was saved. | A part had 2 minutes, whatever its progress. | Progress restarts the timeout. | `TestUploadTimesOutOnlyWithoutProgress` |
| `backup status` showed credentials in the `endpoint` parameter to the monitor password. | Only those before the bucket were refused. | An endpoint with credentials or parameters is refused. | `TestOpenRefusesAnInvalidURL` |

**Cost.** A new AWS region needs a release with a newer library.

**Versioned buckets are unchanged.** There, a deletion only adds a delete marker, so expired and moved layers stay as noncurrent versions. That is the purpose of versioning: the bucket's owner enables it so that a writer's mistakes and stolen credentials destroy nothing.
Deleting by version id would override that choice, and would make all nodes' credentials able to destroy every backup for good. The owner sets the retention of versions with a lifecycle rule, which the manual requires. No such deletion was built.

**Session tokens are unchanged.** Nodes take credentials only from their environment, which no other process can renew. A renewal needs another source, such as a reloaded file or a token service, which is a new feature and no correction.
An expired token gives no wrong result: a read, a listing, a write and a deletion each fail with a retryable error that names it (`TestExpiredSessionTokenFailsEachCallWithARetryableError`, which passed without a change).
A rolling restart installs a new token, and jobs survive restarts.
