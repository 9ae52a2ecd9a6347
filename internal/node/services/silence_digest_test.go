package services_test

import (
	"testing"
	"time"
)

func TestEachSilenceHasItsOwnDigestInARegion(t *testing.T) {
	c := startCluster(t, 3, 4)
	isSeen := make(map[uint64]bool)
	for range 3 {
		for _, change := range []func(){c.Node("a3").Pause, c.Node("a3").Resume} {
			change()
			c.RunFor(1200 * time.Millisecond)
			digest := c.Node("a0").Membership.SilenceDigest()
			if isSeen[digest] {
				t.Fatalf("digest %x has occurred before", digest)
			}
			isSeen[digest] = true
			for _, name := range []string{"a1", "a2"} {
				if c.RunFor(200 * time.Millisecond); c.Node(name).Membership.SilenceDigest() != digest {
					t.Fatalf("%s has the digest %x, and a0 had %x", name, c.Node(name).Membership.SilenceDigest(), digest)
				}
			}
			c.RunFor(3 * time.Second)
		}
	}
}
