# An error with the status 200 ended a listing

Status: fixed

**Found by** an independent check of object stores (a model).

**Symptom.** A restore took an old backup for the newest.

**Cause.** The S3 library takes any XML document for an empty last page.

**Fix.** The transport fails a page whose root element is not `ListBucketResult`, and the library repeats the request.

**Test.** `TestListingRepeatsAPageThatIsNoListing`.
