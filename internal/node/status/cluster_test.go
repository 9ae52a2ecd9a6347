package status_test

import (
	"cmp"
	"fmt"
	"regexp"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/membership"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/node/status"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

const diskBytes = 100e9

// fixture is a virtual cluster with the shard "acme". Its voters and the catalog's are in tokyo, singapore and oregon.
type fixture struct {
	*virtualcluster.Cluster
	t     *testing.T
	tokyo *virtualcluster.Node
	// observer is the node that is asked for the warnings. It is tokyo by default.
	observer *virtualcluster.Node
	// statusServices holds the service of each boot, and usedBytes the disk use by node name.
	statusServices map[*services.Services]*status.Service
	usedBytes      map[string]int64
}

func startFixture(t *testing.T, options virtualcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{t: t, statusServices: map[*services.Services]*status.Service{}, usedBytes: map[string]int64{}}
	options.EnablePlanner, options.ExpectedFailure = true, membership.ErrRemoved
	options.Configure = func(config *services.Config) {
		config.MeasureDisk = func() (diskspace.Usage, error) {
			return diskspace.Usage{AvailableBytes: diskBytes - f.usedBytes[config.Self.Name], SizeBytes: diskBytes}, nil
		}
	}
	f.Cluster = virtualcluster.Start(t, options)
	f.tokyo = f.Node("tokyo")
	f.MustRun(f.tokyo, "SET", "{acme}key", "value")
	f.waitUntilHealthy()
	return f
}

// collectWarnings returns the warnings of the status and of the overview, one per line.
func (f *fixture) collectWarnings() (texts []string) {
	for _, node := range f.Nodes {
		if node.IsRunning() && f.statusServices[node.Services] == nil {
			f.statusServices[node.Services] = status.New(status.Config{
				Loop: node.Node, Network: node.Node, Topology: node.Topology, ClusterTime: node.Liveness.ClusterTime,
				BuildReport: node.BuildReport, BuildActivity: node.BuildActivity, ReadRequestTotals: node.Demand.RequestTotals,
				FindCutRegions: node.Membership.FindCutRegions,
			})
		}
	}
	addText := func(warnings []adminapi.Warning) {
		var text []byte
		for _, warning := range warnings {
			text = fmt.Appendf(text, "%s: %s\n", warning.Code, warning.Message)
		}
		texts = append(texts, string(text))
	}
	service := f.statusServices[cmp.Or(f.observer, f.tokyo).Services]
	service.Collect(func(summary adminapi.Status) { addText(summary.Warnings) })
	service.CollectOverview(func(overview adminapi.Overview) { addText(overview.Warnings) })
	f.WaitUntil("both replies have arrived", time.Minute, func() bool { return len(texts) == 2 })
	return texts
}

func (f *fixture) waitForWarning(pattern string) {
	f.t.Helper()
	expected := regexp.MustCompile(pattern)
	for deadline := f.Now() + time.Minute; ; f.RunFor(time.Second) {
		texts := f.collectWarnings()
		if expected.MatchString(texts[0]) && expected.MatchString(texts[1]) {
			f.t.Log(texts[0])
			return
		}
		if f.Now() > deadline {
			f.t.Fatalf("the warnings do not match %q:\n%s\n%s", pattern, texts[0], texts[1])
		}
	}
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.waitForWarning(`^$`)
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

type operatorRunner struct {
	*virtualcluster.Node
	cluster *virtualcluster.Cluster
}

func (r operatorRunner) Wait(ready <-chan struct{}) error {
	r.cluster.WaitUntil("a step of an operation has finished", time.Minute, func() bool {
		select {
		case <-ready:
			return true
		default:
			return false
		}
	})
	return nil
}

func (f *fixture) newOperator() *lifecycle.Operator {
	return f.tokyo.Lifecycle.NewOperator(operatorRunner{f.tokyo, f.Cluster})
}

func (f *fixture) restrictShard(regions ...string) {
	f.requireSuccess(f.newOperator().Restrict(adminapi.Residency{Name: "acme", Regions: regions}))
}

func (f *fixture) pinShard(leader string, readers ...string) {
	f.tokyo.Placement.SetPin("acme", &controller.Pin{LeaderRegion: leader, ReaderRegions: readers}, f.requireSuccess)
}

func TestOperationThatNeedsADeadRegionIsReportedUntilItReturns(t *testing.T) {
	for name, test := range map[string]struct {
		code  string
		start func(*fixture)
	}{
		"leader":      {"pin_blocked", func(f *fixture) { f.pinShard("mumbai") }},
		"reader":      {"pin_blocked", func(f *fixture) { f.pinShard("tokyo", "mumbai") }},
		"restriction": {"restriction_blocked", func(f *fixture) { f.restrictShard("tokyo", "singapore", "mumbai") }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			f.Kill(f.Node("mumbai"))
			test.start(f)
			f.waitForWarning(test.code + `: .* "acme": waiting for mumbai`)
			f.Boot(f.Node("mumbai"))
			f.waitUntilHealthy()
		})
	}
}

func TestRepairWithoutASpareRegionIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 10}`})
	f.restrictShard("tokyo", "singapore", "oregon")
	f.Kill(f.Node("oregon"))
	f.RunFor(30 * time.Second)
	f.waitForWarning(`repair_blocked: .* 1 shard .* "acme": waiting for oregon`)
	f.restrictShard()
	f.waitForWarning(`^node_lost: .*\n$`)
}

func TestDrainWithoutASpareRegionIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	// The removal would be refused once the nodes have reported the restriction.
	f.tokyo.RemoveNode(f.Node("oregon").Self.Name, f.requireSuccess)
	f.restrictShard("tokyo", "singapore", "oregon")
	f.waitForWarning(`drain_blocked: .* "acme": waiting for oregon`)
	f.restrictShard()
	f.waitUntilHealthy()
}

func TestOperationsThatCanFinishRaiseNoWarning(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	for index, start := range []func(){
		func() { f.pinShard("frankfurt", "mumbai", "virginia", "oregon") },
		func() { f.pinShard("tokyo") },
		func() { f.restrictShard("tokyo", "frankfurt", "virginia") },
		func() { f.tokyo.RemoveNode("virginia-1", f.requireSuccess) },
		func() { f.tokyo.RemoveNode("frankfurt-2", f.requireSuccess) },
		func() { f.tokyo.RemoveNode("oregon-1", f.requireSuccess) },
		func() { f.tokyo.RemoveNode("oregon-2", f.requireSuccess) },
	} {
		start()
		for range 300 {
			f.RunFor(50 * time.Millisecond)
			for _, node := range f.Nodes {
				if !node.IsRunning() || !node.IsReady() {
					continue
				}
				report := node.BuildReport()
				for code, isRaised := range status.EvaluateChecks(&report) {
					if isRaised {
						t.Fatalf("operation %d raised %s at %s: %+v", index, code, node.Self.Name, report.Blocked)
					}
				}
			}
		}
	}
}

func TestDiskSpaceIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	name := f.Node("mumbai").Self.Name
	f.usedBytes[name] = 0.89 * diskBytes
	f.waitForWarning(`^disk_filling: node mumbai.* 89% full.*\n$`)
	f.usedBytes[name] = 0.995 * diskBytes
	f.waitForWarning(`^disk_full: node mumbai.* refuse growth.*\n$`)
	f.pinShard("mumbai")
	f.waitForWarning(`copies_exceed_disk: node mumbai.* 1 shard`)
	f.usedBytes[name] = 0
	f.waitUntilHealthy()
}

func TestShardIsReportedWhicheverVotersAreSilent(t *testing.T) {
	for name, test := range map[string]struct {
		silentRegions []string
		pattern       string
	}{
		"followers":           {[]string{"mumbai", "virginia"}, `shards_leaderless: node frankfurt`},
		"leader and follower": {[]string{"frankfurt", "virginia"}, `shards_leaderless: node mumbai`},
		"all":                 {[]string{"frankfurt", "mumbai", "virginia"}, `shards_unreachable: .* 1 shard .* "europe"`},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{})
			f.CreateShard(f.Node("frankfurt"), "europe")
			f.RunFor(10 * time.Second)
			var silent []*virtualcluster.Node
			for _, region := range test.silentRegions {
				silent = append(silent, f.Node(region))
			}
			f.Kill(silent...)
			f.waitForWarning(test.pattern)
			for index := range 20 {
				f.After(time.Duration(index)*time.Second, func() {
					f.tokyo.Executor.Submit(f.NewRequest(f.tokyo, "GET", "{europe}seed"), func(kv.Response) {})
				})
			}
			f.waitForWarning(`requests_timing_out: node tokyo.* "europe"`)
			f.Restart(silent...)
			f.waitUntilHealthy()
		})
	}
}

func TestReservedNamesAreCounted(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	expectCount := func(expected int) {
		t.Helper()
		f.RunFor(11 * time.Second)
		count := 0
		for _, node := range f.Nodes {
			count += node.BuildReport().ReservedNameCount
		}
		if count != expected {
			t.Fatalf("%d names are reserved, expected %d", count, expected)
		}
	}
	names := []string{"acme", "a", "b", "c", "c"}
	for range 2 {
		f.requireSuccess(f.newOperator().SetReserved(adminapi.Reservation{Names: names, IsReserved: true}))
		expectCount(3)
	}
	f.waitForWarning(`names_reserved: .* sunkv restore`)
	f.requireSuccess(f.newOperator().SetReserved(adminapi.Reservation{Names: names}))
	expectCount(0)
	f.waitUntilHealthy()
}

func TestPartlyRestoredShardIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	id, _ := f.tokyo.Host.FindShard("acme")
	existing, _ := f.tokyo.Host.Status(id)
	config := existing.Config.CloneVT()
	config.Id, config.Name, config.Settings = config.Id+2, []byte("partial"), &shard.Settings{Phase: shard.Phase_PHASE_LOADING}
	for _, member := range config.Members {
		f.Node(member.Region).Host.CreateShard(config)
	}
	f.waitForWarning(`restore_unfinished: .* "partial": waiting for sunkv restore`)
}

func TestNodesThatCannotJoinAreReportedWithTheirOrphans(t *testing.T) {
	// In four regions, the catalog has three voters.
	f := startFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon", "frankfurt"}})
	singapore, oregon := f.Node("singapore"), f.Node("oregon")
	f.Kill(singapore)
	oregon.Detector.Abandon(fmt.Errorf("the disk of %s is old", oregon.Self.Name))
	f.RunFor(5 * time.Second)
	singapore.Engine = memstore.New()
	f.Boot(singapore)
	f.waitForWarning(`catalog_no_quorum: `)
	f.waitForWarning(`node_not_admitted: node singapore.* the catalog has not committed`)
	f.waitForWarning(`replicas_orphaned: node oregon.* holds \d+ replicas`)
}

func TestStalledApplyIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.Node("oregon").StallQueue(eventloop.QueueApply, 15*time.Second)
	f.MustRun(f.tokyo, "SET", "{acme}key", "other")
	f.waitForWarning(`apply_stalled: node oregon`)
	f.waitUntilHealthy()
}

func TestUnknownClusterTimeIsReported(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.Restart(f.Nodes...)
	for index, node := range f.Nodes {
		node.StepWallClock(time.Duration(index) * time.Hour)
	}
	f.waitForWarning(`cluster_time_unknown: node `)
	for index, node := range f.Nodes {
		node.StepWallClock(-time.Duration(index) * time.Hour)
	}
	f.waitUntilHealthy()
}
