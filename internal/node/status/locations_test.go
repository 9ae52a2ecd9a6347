package status_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestColocatedRegionsAreNamed(t *testing.T) {
	findRoundTrip := func(from, to string) time.Duration {
		if from == "oregon" || to == "oregon" {
			return 100 * time.Millisecond
		}
		return 2 * time.Millisecond
	}
	f := startFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "yokohama", "oregon"}, FindRoundTrip: findRoundTrip})
	f.waitForWarning(`regions_colocated: the regions tokyo, yokohama count as one location`)
	f.waitForWarning(`voters_colocated: .* "acme": its voters in tokyo, yokohama are in one location`)
}
