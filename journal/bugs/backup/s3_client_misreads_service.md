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
