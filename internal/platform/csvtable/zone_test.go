package csvtable

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func readZonedTimes(table string) ([]string, error) {
	return Collect(Read(strings.NewReader(table), []string{"start"}, func(record *Record) string { return FormatTime(record.ZonedTime(0, 1)) }, ZoneColumn))
}

func TestZoneColumn(t *testing.T) {
	for row, expected := range map[string]string{
		"2027-01-04 09:00,Asia/Tokyo":              "2027-01-04T00:00:00Z",
		"2027-01-04,Japan":                         "2027-01-03T15:00:00Z",
		"2027-01-04 09:00,utc":                     "2027-01-04T09:00:00Z",
		"2027-01-04 09:00,UTC+5:30":                "2027-01-04T03:30:00Z",
		"2027-01-04T09:00:00Z,Asia/Tokyo":          "2027-01-04T09:00:00Z",
		"1799053200,":                              "2027-01-04T09:00:00Z",
		"2027-03-14 01:59,America/New_York":        "2027-03-14T06:59:00Z",
		"2027-03-14 03:00,America/New_York":        "2027-03-14T07:00:00Z",
		"2027-11-07 01:30 -05:00,America/New_York": "2027-11-07T06:30:00Z",
		"2027-03-14 02:30,America/New_York":        "clocks skip",
		"2027-11-07 01:30,America/New_York":        "occurs twice",
		"2027-01-04 09:00,EST":                     `row 2, column timezone: invalid value "EST"`,
		"2027-01-04 09:00,":                        `column timezone: invalid value ""`,
		"2027-01-04 09:00,Local":                   "column timezone",
		"2027-01-04 09:00,Asia/Tokio":              "column timezone",
		"2027-01-04 09:00,+99":                     "column timezone",
	} {
		if actual := fmt.Sprint(readZonedTimes("start,Time Zone\n" + row)); !strings.Contains(actual, expected) {
			t.Errorf("the row %q yields %s, expected %s", row, actual, expected)
		}
	}
}

func TestRowsWithOneTimeKeepTheirOwnZones(t *testing.T) {
	actual, err := readZonedTimes("start,tz\n2027-01-04 09:00,Asia/Tokyo\n2027-01-04 09:00,Europe/Berlin\n")
	if expected := []string{"2027-01-04T00:00:00Z", "2027-01-04T08:00:00Z"}; !slices.Equal(actual, expected) {
		t.Errorf("the times are %q (error: %v), expected %q", actual, err, expected)
	}
}
