package simulator

import (
	"testing"

	"sunkv/internal/testing/knownbug"
)

func TestFirstWriteWithPausingCatalogLeader(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bug-pausing_catalog_leader_delays_first_write.md", func() error {
		return Run(Options{Seed: 8200013239}).Err
	})
}

func TestFirstWriteAfterIsolationWithPausingRegion(t *testing.T) {
	if err := Run(Options{Seed: 8300008985}).Err; err != nil {
		t.Fatal(err)
	}
}
