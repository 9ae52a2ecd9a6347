package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sunkv/internal/tools/devcluster"
)

func writeHints(t *testing.T, firstRow string, firstDay, dayCount int) (path string) {
	rows := []string{"shard,region,start,end,reads_per_hour", firstRow}
	for day := firstDay; day < firstDay+dayCount; day++ {
		date := time.Date(2100, time.January, day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
		rows = append(rows, fmt.Sprintf("acme,oregon,%s 09:00,%[1]s 10:00,", date))
	}
	path = filepath.Join(t.TempDir(), "hints.csv")
	if err := os.WriteFile(path, []byte(strings.Join(rows, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestHintsAreImportedWholeListedAndRemoved(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Regions: fourRegions})
	f.writeSample()
	for range 2 {
		f.expectOutput("imported hints: 601", "hint", "import", writeHints(t, "acme,tokyo,2099-01-01 09:00,2099-01-01 10:00,5000", 1, 600))
	}
	const otherRow = "other,tokyo,2099-01-01 09:00,2099-01-01 10:00,"
	f.expectFailure(`nothing was imported: shard "acme" would have 1200 pending hints in oregon`, "hint", "import", writeHints(t, otherRow, 601, 600))
	f.expectFailure(`nothing was imported: shard "acme" would have 1001 pending hints in oregon`, "hint", "import", writeHints(t, otherRow, 1, 1001))
	f.expectFailure("column reads_per_hour", "hint", "import", writeHints(t, otherRow+"-1", 1, 0))
	f.expectOutput("pending hints: 601\n", "hint", "list")
	f.expectOutput("2099-01-01T09:00:00Z to 2099-01-01T10:00:00Z, 5000 reads an hour", "shard", "show", "acme")
	f.expectOutput("removed hints: 1\n", "hint", "remove", "acme", "--start", "2100-01-02T10:00:00+01:00")
	f.expectOutput("removed hints: 599\n", "hint", "remove", "acme", "--region", "oregon")
	f.expectFailure("no such pending hint", "hint", "remove", "acme", "--region", "oregon")
	f.expectFailure(`unknown region ""`, "hint", "remove", "acme", "--region", "")
	f.expectOutput("pending hints: 1\n", "hint", "list", "acme")
}
