package simulator

import (
	"testing"

	"sunkv/internal/testing/knownbug"
)

func TestFirstWriteWithPausingCatalogLeader(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "journal/bugs/routing/pausing_catalog_leader_delays_first_write.md", `slow recovery: shard \S+ accepted no write`, func() error {
		return Run(Options{Seed: 8200013239}).Err
	})
}

func TestFirstWriteAfterIsolationWithPausingRegion(t *testing.T) {
	if err := Run(Options{Seed: 8300008985}).Err; err != nil {
		t.Fatal(err)
	}
}

func TestWriteAfterFailoverFromStalledLog(t *testing.T) {
	if err := Run(Options{Seed: 8500054839}).Err; err != nil {
		t.Fatal(err)
	}
}
