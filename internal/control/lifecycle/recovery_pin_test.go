package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/controller"
	"sunkv/internal/testing/virtualcluster"
)

func TestRecoveryKeepsThePinWithinTheAllowedRegions(t *testing.T) {
	for _, test := range []struct{ allowedRegions, expectedRegions []string }{
		{nil, []string{"virginia", "mumbai"}},
		{[]string{"oregon", "tokyo", "virginia"}, []string{"virginia"}},
		{[]string{"oregon", "singapore", "tokyo"}, nil},
	} {
		f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
		id := f.createOutlyingShard("s")
		f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "mumbai", "virginia"}}))
		isPinned := false
		f.Node("tokyo").Placement.SetPin("s", &controller.Pin{LeaderRegion: "virginia", ReaderRegions: []string{"mumbai"}}, func(err error) { isPinned = err == nil })
		f.WaitUntil("the pin is set", waitTimeout, func() bool { return isPinned })
		f.RunFor(time.Second)
		f.crashOutlyingVoters()
		f.requireSuccess(f.recoverIntoRegions(id, append([]string{}, test.allowedRegions...)...))
		f.RunFor(time.Minute)
		leader := f.FindLeader(f.findShard("tokyo", "s"))
		status, _ := leader.Host.Status(f.findShard("tokyo", "s"))
		if actual := controller.ListPinnedRegions(status.Config); !slices.Equal(actual, test.expectedRegions) || actual != nil && leader != f.Node("virginia") {
			t.Errorf("%s leads with the pinned regions %q, expected %+v", leader.Self.Name, actual, test)
		}
	}
}
