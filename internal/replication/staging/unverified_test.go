package staging

import "testing"

func TestComparisonBeforeAnInstallationVerifiesNothing(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	target.catchUp(c.createShard(1, 10, 300, sources...))
	index := target.replicas[1].Index
	target.service.MarkVerified(1, index-1)
	if !target.service.IsUnverified(1) {
		t.Errorf("a comparison from index %d has verified the installation of index %d", index-1, index)
	}
	target.service.MarkVerified(1, index)
	if target.service.IsUnverified(1) {
		t.Errorf("the replica is unverified after a comparison from its index %d", index)
	}
}
