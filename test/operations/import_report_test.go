package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"sunkv/internal/tools/devcluster"
)

func TestImportsUseTimeZonesAndNameUnexpectedInput(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{Regions: fourRegions})
	f.writeSample()
	expectImport := func(command, table, expected string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "table.csv")
		if err := os.WriteFile(path, []byte(table), 0o600); err != nil {
			t.Fatal(err)
		}
		f.expectOutput(expected, command, "import", path)
	}
	expectImport("hint", `shard,region,start,end,timezone,Reads/hour,Owner,,
acme,tokyo,2099-01-01 09:00,2099-01-01 10:00,Asia/Tokyo,5000,sales,,
acme,tokyo,2020-01-01 09:00,2020-01-01 10:00,Asia/Tokyo,,,,
Acme,tokyo,2099-01-01 09:00,2099-01-01 10:00,UTC,,,,note
Acme,tokyo,2099-01-02 09:00,2099-01-02 10:00,UTC,,,,
`, `imported hints: 3
ignored column: "Owner"
ignored column: "#9"
past hints, not imported: 1
  row 3: shard "acme"
hints that name no existing shard, kept in case it is created: 2
  row 4: shard "Acme"
  and 1 more
`)
	f.expectOutput("2099-01-01T00:00:00Z to 2099-01-01T01:00:00Z, 5000 reads an hour", "hint", "list", "acme")
	// Without its time zone, this start would be refused as one in the future.
	start := time.Now().UTC().Add(8 * time.Hour).Format(time.DateTime)
	expectImport("demand", "start,minutes,shard,region,reads,writes,timezone,bytes\n2020-01-01,60,acme,tokyo,9,1,UTC,5\n"+
		start+",60,acme,tokyo,9,1,Asia/Tokyo,5\n"+start+",60,1.23457E+11,tokyo,9,1,Asia/Tokyo,5\n", `imported rows: 3
ignored column: "bytes"
past rows, older than the four weeks from which arrivals are forecast: 1
  row 2: shard "acme"
rows that name no existing shard, kept in case it is created: 1
  row 4: shard "1.23457E+11"
`)
}
