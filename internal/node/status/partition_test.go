package status_test

import (
	"regexp"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func (f *fixture) cutLinks(region string, others ...string) {
	for _, other := range others {
		first, second := f.Node(region).Self.ID, f.Node(other).Self.ID
		f.SetBlocked(first, second, true)
		f.SetBlocked(second, first, true)
	}
}

// forbidWarning asks every running node, once per second for the duration.
func (f *fixture) forbidWarning(pattern string, duration time.Duration) {
	f.t.Helper()
	forbidden := regexp.MustCompile(pattern)
	for deadline := f.Now() + duration; f.Now() < deadline; f.RunFor(time.Second) {
		for _, f.observer = range f.Nodes {
			if !f.observer.IsRunning() {
				continue
			}
			for _, text := range f.collectWarnings() {
				if forbidden.MatchString(text) {
					f.t.Fatalf("the warnings of %s match %q:\n%s", f.observer.Self.Name, pattern, text)
				}
			}
		}
	}
}

const lossAdvicePattern = `sunkv (recover|catalog recover|node accept-loss)`

func TestNoLossIsAdvisedBesideAPartition(t *testing.T) {
	for name, test := range map[string]struct {
		cutRegions        []string
		observer, pattern string
	}{
		"one link":        {[]string{"tokyo"}, "mumbai", `link_down: .* oregon/tokyo`},
		"both voters":     {[]string{"tokyo", "singapore"}, "mumbai", `link_down: .* oregon/singapore, oregon/tokyo`},
		"first relay":     {[]string{"tokyo", "frankfurt"}, "tokyo", `link_down: region oregon does not answer tokyo`},
		"isolated region": {[]string{"tokyo", "singapore", "mumbai", "frankfurt", "virginia"}, "oregon", `^most_regions_silent: .* 1 of 6 regions`},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			f.cutLinks("oregon", test.cutRegions...)
			if name == "isolated region" {
				// The restarted node waits for its witnesses, which run.
				f.Kill(f.Node("oregon"))
				f.Boot(f.Node("oregon"))
			}
			f.forbidWarning(lossAdvicePattern, 40*time.Second)
			f.observer = f.Node(test.observer)
			f.waitForWarning(test.pattern)
			f.UnblockAll()
			f.waitUntilHealthy()
		})
	}
}

// The filter prolongs the moment after a partition in which the returned node hears all voters, and knows no leader yet.
func TestNoRecoveryIsAdvisedAfterAPartition(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.cutLinks("oregon", "singapore", "tokyo", "mumbai", "frankfurt", "virginia")
	f.RunFor(5 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != f.Node("oregon").ID() || packet.Kind != peer.KindBaseMultiraft
	})
	f.UnblockAll()
	f.RunFor(2 * time.Second)
	f.observer = f.Node("mumbai")
	f.waitForWarning(`shards_leaderless: node oregon`)
	f.forbidWarning(lossAdvicePattern, 5*time.Second)
}

func TestRecoveryIsAdvisedIfMostRegionsMissTheVoters(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.Kill(f.Node("singapore"), f.Node("oregon"))
	f.waitForWarning(`shards_leaderless: .* data directories are lost, see sunkv recover`)
	f.forbidWarning(`link_down|most_regions_silent`, 20*time.Second)
}

func TestPinThatACutLinkDisplacesIsNotSettled(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.pinShard("tokyo", "oregon")
	f.RunFor(10 * time.Second)
	f.cutLinks("oregon", "tokyo")
	f.observer = f.Node("singapore")
	f.waitForWarning(`pin_blocked: .* "acme": waiting for a cut link`)
	var description *adminapi.Shard
	f.observer.Placement.DescribeShard("acme", func(shard adminapi.Shard, err error) { f.requireSuccess(err); description = &shard })
	f.WaitUntil("the shard is described", time.Minute, func() bool { return description != nil })
	if description.LeaderRegion == "tokyo" || description.IsSettled {
		t.Errorf("the leader is in %s and IsSettled is %t, expected an unsettled leader outside tokyo", description.LeaderRegion, description.IsSettled)
	}
}

func TestLostOrReplacedNodeIsNoCutLink(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`})
	f.Kill(f.Node("mumbai"), f.Node("virginia"))
	f.Node("virginia").Engine = memstore.New()
	f.Boot(f.Node("virginia"))
	f.RunFor(5 * time.Second)
	f.forbidWarning(`link_down`, 30*time.Second)
}
