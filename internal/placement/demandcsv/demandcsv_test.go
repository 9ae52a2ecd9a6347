package demandcsv

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"

	"sunkv/internal/platform/csvtable"
)

const (
	header    = "start,minutes,shard,region,reads,writes\n"
	plainFile = header + "2027-02-01T09:00:00Z,7.5,acme,tokyo,1200,60\n"
)

var (
	nineOClock = time.Date(2027, time.February, 1, 9, 0, 0, 0, time.UTC)
	plainRow   = Row{Start: nineOClock, Duration: 450 * time.Second, Shard: "acme", Region: "tokyo", Reads: 1200, Writes: 60}
)

func compress(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return buffer.String()
}

func TestReadRowsAcceptsSpreadsheetForms(t *testing.T) {
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plainFile, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, file := range map[string]string{
		"plain":                  plainFile,
		"gzip":                   compress(plainFile),
		"BOM and CRLF":           "\ufeff" + strings.ReplaceAll(plainFile, "\n", "\r\n"),
		"CR":                     strings.ReplaceAll(plainFile, "\n", "\r"),
		"UTF-16 with tabs":       utf16File,
		"title and blank rows":   "Demand export\n,,\n" + plainFile + ",,,,,\n\n",
		"decimal comma":          "sep=;\nstart;minutes;shard;region;reads;writes\n2027-02-01 09:00;7,5;acme;Tokyo;1200;60",
		"reordered with a note":  "Shard, Note, Writes, Reads, Region, Minutes, Start\n\"acme\",\"a, b\",60.0,1.2E+03, tokyo ,7.5,2027/2/1 09:00\n",
		"offset without a colon": header + "2027-02-01T18:00:00+0900,7.5,acme,tokyo,1200,60,\n",
	} {
		rows, err := csvtable.Collect(ReadRows(strings.NewReader(file), "oregon", "tokyo"))
		if difference := cmp.Diff([]Row{plainRow}, rows); err != nil || difference != "" {
			t.Errorf("%s: error %v, difference:\n%s", name, err, difference)
		}
	}
}

func TestReadRowsNamesTheCause(t *testing.T) {
	gzipped := compress(plainFile + strings.Repeat("2027-02-01T09:00:00Z,1,acme,tokyo,1,1\n", 10_000))
	for _, test := range []struct{ file, expected string }{
		{"", "no header"},
		{"start,minutes,shard,reads,writes\n", "row 1: the header lacks the column region"},
		{"start,minutes,shard,region,reads,writes,reads\n", "the column reads twice"},
		{"title\n" + plainFile + "01/02/2027 09:00,5,acme,tokyo,1,1\n", `row 4, column start: invalid value "01/02/2027 09:00"`},
		{header + "2027-02-01T09:00:00Z,0,acme,tokyo,1,1\n", `row 2, column minutes: invalid value "0"`},
		{header + "2027-02-01T09:00:00Z,NaN,acme,tokyo,1,1\n", `column minutes: invalid value "NaN"`},
		{header + "2027-02-01T09:00:00Z,5,acme,kyoto,1,1\n", `column region: invalid value "kyoto": expected one of tokyo`},
		{header + "2027-02-01T09:00:00Z,5,caf\xe9,tokyo,1,1\n", "save the file as CSV UTF-8"},
		{header + "2027-02-01T09:00:00Z,5,acme,tokyo,-1,1\n", `column reads: invalid value "-1"`},
		{header + "2027-02-01T09:00:00Z,5,acme,tokyo,1\n", `column writes: invalid value ""`},
		{header + "2027-02-01T09:00:00Z,5,acme,tokyo,1,200,60\n", "row 2 has 7 fields"},
		{"start;minutes;shard;region;reads;writes\n2027-02-01T09:00:00Z;5;acme;tokyo;1.000;1\n", `column reads: invalid value "1.000"`},
		{header + `"` + strings.Repeat("x\n", csvtable.MaxRowBytes), "unclosed quote"},
		{gzipped[:len(gzipped)-4], "truncated"},
	} {
		_, err := csvtable.Collect(ReadRows(strings.NewReader(test.file), "tokyo"))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("file %.80q: error is %v, expected it to contain %q", test.file, err, test.expected)
		}
	}
}

func TestReadRowsReportsReadErrors(t *testing.T) {
	failure := errors.New("connection reset")
	for _, prefix := range []string{"", plainFile} {
		_, err := csvtable.Collect(ReadRows(io.MultiReader(strings.NewReader(prefix), iotest.ErrReader(failure))))
		if !errors.Is(err, failure) {
			t.Errorf("after %d bytes: error is %v, expected %v", len(prefix), err, failure)
		}
	}
}

func TestWrittenFilesReadBack(t *testing.T) {
	awkwardRow := plainRow
	awkwardRow.Shard = `a,"b"`
	expectedRows := []Row{plainRow, awkwardRow}
	expectedHints := []Hint{{Shard: "acme", Region: "oregon", Start: nineOClock, End: nineOClock.Add(time.Hour)}}
	var rowFile, hintFile bytes.Buffer
	writeErr := errors.Join(WriteRows(&rowFile, slices.Values(expectedRows)), WriteHints(&hintFile, slices.Values(expectedHints)))
	rows, rowErr := csvtable.Collect(ReadRows(&rowFile))
	hints, hintErr := csvtable.Collect(ReadHints(&hintFile))
	if err := errors.Join(writeErr, rowErr, hintErr); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expectedRows, rows) + cmp.Diff(expectedHints, hints); difference != "" {
		t.Error(difference)
	}
}

func TestReadHintsRejectsEndBeforeStart(t *testing.T) {
	_, err := csvtable.Collect(ReadHints(strings.NewReader("shard,region,start,end\nacme,tokyo,2027-02-01 09:00,2027-02-01 08:00\n")))
	if err == nil || !strings.Contains(err.Error(), "row 2, column end") {
		t.Errorf("error is %v, expected one about row 2, column end", err)
	}
}

func BenchmarkReadRows(b *testing.B) {
	file := header + strings.Repeat("2027-02-01T09:00:00Z,54,ws0001234,frankfurt,1200,60\n", b.N)
	b.ResetTimer()
	for _, err := range ReadRows(strings.NewReader(file)) {
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestConstraintErrorsNameTheRowOfTheFile(t *testing.T) {
	constraints := Constraints{LatestStart: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC), MaxNameBytes: 5}
	for row, expected := range map[string]string{
		"2031-01-01 00:00,60,acme,a,1,1":    "row 5, column start",
		"2029-01-01 00:00,60,ac}me,a,1,1":   "row 5, column shard",
		"2029-01-01 00:00,60,initech,a,1,1": "row 5, column shard",
	} {
		var err error
		input := "Demand\n\nstart,minutes,shard,region,reads,writes\n\n" + row
		for _, err = range ReadRowsWith(strings.NewReader(input), constraints) {
		}
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s gave %v, expected an error in %s", row, err, expected)
		}
	}
}
