# An isolated node returned to its load balancer

Status: fixed

**Found by** a measurement of failover behind HAProxy.

**Symptom.** A client of a node that was cut from all peers needed 9.0 s for its next write. `/readyz/serving` failed, and then succeeded again for about 2 s.

**Cause.** `DescribeIsolation` required every silent peer in another region to have been silent for 5 s. A peer that the node first contacts during the partition has a shorter silence.

**Fix.** The time counts from the start of the liveness monitor's isolation, and is 3 s. The write took 4.4 to 4.5 s in three runs.

**Test.** `TestIsolatedNodeReportsItWithoutInterruption`.

**Cost.** When all links of a region fail, its balancer closes the sessions after about 4 s. Requests for keys fail there anyway.
