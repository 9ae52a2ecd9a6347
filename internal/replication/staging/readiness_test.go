package staging

import (
	"testing"
	"time"

	"sunkv/internal/shard"
)

func TestRequestAfterAnEarlyAnnouncementIsAnnouncedToo(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s, announcementCount := c.createShard(1, 1000, 300, sources...), 0
	target.service.OnReady(func(shard.ID) { announcementCount++ })
	target.stage(s.buildRequest(PriorityDemand))
	c.waitUntil(time.Minute, "first announcement", func() bool { return announcementCount == 1 })
	if target.isReady(s) {
		t.Fatal("the announcement did not precede the end of the copy")
	}
	target.stage(s.buildRequest(PriorityDemand))
	c.waitUntil(time.Second, "second announcement", func() bool { return announcementCount == 2 })
}
