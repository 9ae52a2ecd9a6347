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
	knownbug.ExpectFailure(t, "journal/bug-first_write_after_isolation_is_late.md", func() error {
		return Run(Options{Seed: 8300008985}).Err
	})
}
