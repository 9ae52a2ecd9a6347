package staging

import (
	"testing"
	"time"

	"sunkv/internal/storage"
)

const archivedRecordCount = 4000

// startPartialArchive removes a replica, whose records are both archived and retained, and waits for the first batch of the archive.
func startPartialArchive(t *testing.T) (*testShard, *testNode) {
	c, sources, _ := startSlowCluster(t, Config{})
	s, node := c.createShard(1, archivedRecordCount, 1000, sources...), sources[0]
	batch := node.engine.NewBatch()
	node.service.PrepareArchive(node.replicas[1], true)(batch)
	c.check(batch.Commit(true))
	node.retain(s)
	node.waitForArchiveBatch()
	return s, node
}

func (n *testNode) waitForArchiveBatch() {
	sizeBytes := n.service.ListArchives()[0].SizeBytes
	n.cluster.waitUntil(time.Second, "batch of the archive", func() bool { return n.service.ListArchives()[0].SizeBytes > sizeBytes })
}

// interruptArchive restarts the node without losing a batch, and expects its archive to complete.
func (n *testNode) interruptArchive(t *testing.T) {
	t.Helper()
	if count := n.countKeys(storage.PrefixArchive, 1); count == archivedRecordCount {
		t.Fatalf("the archive has all %d records before the restart", count)
	}
	n.loop.Crash()
	n.start()
	n.cluster.waitUntil(5*time.Second, "complete archive", func() bool { return n.service.ListArchives()[0].IsComplete })
	if count := n.countKeys(storage.PrefixArchive, 1); count != archivedRecordCount {
		t.Errorf("the archive has %d records, expected %d", count, archivedRecordCount)
	}
}

func TestArchiveOfARetainedCopyResumesAfterARestart(t *testing.T) {
	s, node := startPartialArchive(t)
	node.interruptArchive(t)
	s.checkRecords(node, s.lastIndex())
}

func TestRestartRevivesNoCopyThatAnArchiveHasPartlyDeleted(t *testing.T) {
	s, node := startPartialArchive(t)
	node.service.DeleteCopy(1)
	// The first of these batches was submitted before DeleteCopy.
	node.waitForArchiveBatch()
	node.waitForArchiveBatch()
	node.interruptArchive(t)
	node.catchUp(s)
	s.checkRecords(node, s.lastIndex())
}
