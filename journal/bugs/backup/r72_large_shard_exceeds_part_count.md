# A shard above 460 GB made every backup to S3 incomplete

Status: fixed

**Found by** a review of the manual's limits (a model). No such shard was built.

**Cause.** An upload has at most 10,000 parts, and they grew by only 8 MiB every 1,000. Unequal parts also fail on services that require equal ones, from 8.4 GB on.

**Fix.** The parts are sized by the shard, and are equal up to its size. Those above 8 MiB count toward the memory of uploads.

**Cost.** A node buffers 1/8000 of a shard above 67 GB, and uploads fewer such shards at once. The service's limit on one object remains.

**Test.** `TestPartsHoldMoreThanTheExpectedSize` and `TestUploadSizesItsPartsByTheExpectedSize`, against a transport that sends nothing.
