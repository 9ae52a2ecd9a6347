package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"sunkv/internal/tools/devcluster"
)

func TestHintImportCountsStoredAndRefusedRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Regions: fourRegions})
	text := "shard,region,start,end\nacme,tokyo,2100-01-01 09:00,2100-01-01 10:00\n"
	for day := 1; day <= 5; day++ {
		text += fmt.Sprintf("acme,oregon,2100-01-%02d 09:00,2100-01-%02[1]d 10:00\n", day)
	}
	path := filepath.Join(t.TempDir(), "hints.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		f.expectFailure("imported 5 of 6 rows and refused 1 (the hint at 2100-01-05T09:00:00Z", "hint", "import", path)
	}
}
