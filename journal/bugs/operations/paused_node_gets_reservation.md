# A paused node was reserved without a check

Status: partly fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A reservation waited because another voter of its node's shard was down. It succeeded when that node paused. The node resumed, and its stop ended the quorum.

**Cause.** The check omitted silent nodes, as if they could not return before their stop.

**Fix.** A silent node is refused while another region has a silent node.

**Test.** `TestSilentNodeIsRefusedBesideAFailureInAnotherRegion`.

**Cost.** That also applies if the two share no shard. A silent node is still reserved without knowing whether its live counterparts have caught up.
