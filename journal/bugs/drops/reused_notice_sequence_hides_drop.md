# A reused notice sequence hid a drop

Status: fixed

An independent check of operator commands (a model) showed on real processes that a returning node skipped a drop whose notice had the sequence of
a lost one. The cause, the fix and the tests are those of [the lost fence notice](../recovery/lost_fence_notice_stops_replicas.md).
