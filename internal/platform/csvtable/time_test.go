package csvtable

import (
	"strings"
	"testing"
	"time"
)

func readTime(text string) ([]time.Time, error) {
	return Collect(Read(strings.NewReader("start\n\""+text+"\"\n"), []string{"start"}, func(record *Record) time.Time { return record.Time(0) }))
}

func TestTimeSpellings(t *testing.T) {
	for expected, spellings := range map[string][]string{
		"2027-01-04T09:00:00Z": {
			"2027-01-04T09:00:00Z", "2027-01-04 09:00:00 UTC", "2027-01-04t09:00z", "2027-01-04 9:00", "2027/1/4 9:00:00 am", "2027-01-04 9AM GMT",
			"2027-01-04 01:00:00.000 -0800", "2027-01-04 01:00:00 -0800 PST", "2027-01-04 18:00:00+09", "2027-01-04 14:30 UTC+5:30",
			"Jan 4, 2027, 9:00\u202fAM", "4 January 2027 09:00", "1799053200", "1799053200000", "1799053200000000", "1799053200000000000",
		},
		"2027-01-04T09:00:00.25Z": {"2027-01-04 09:00:00,25", "1799053200.25", "1799053200250"},
		"2027-01-04T21:00:00Z":    {"2027-01-04 9:00 PM"},
		"2027-01-04T12:00:00Z":    {"2027-01-04 12:00 PM"},
		"2027-01-04T00:00:00Z":    {"2027-01-04", "2027/1/4", "2027.01.04", "04-Jan-2027", "2027-01-04 12:00 AM"},
	} {
		for _, text := range spellings {
			if parsed, err := readTime(text); err != nil || FormatTime(parsed[0]) != expected {
				t.Errorf("%q is %v with error %v, expected %s", text, parsed, err, expected)
			}
		}
	}
}

func TestAmbiguousOrInvalidTimeIsNamed(t *testing.T) {
	for expected, spellings := range map[error][]string{
		errDayOrMonth: {"01/04/2027", "4.1.2027 09:00", "27-01-04"},
		errTimeZone:   {"2027-01-04 09:00 CST", "2027-01-04 9:00 PM IST", "2027-01-04 09:00 AMT"},
		errTimeNumber: {"20270104", "2027010409", "202701040900", "46391.375", "1.79905E+12", "0"},
		errTimeSyntax: {"2027-02-30", "2027-01-04 13:00 PM", "2027-01-04 25:00", "2027-01-04 09:00 +99", "1969-12-31", "9999999999", "tomorrow"},
	} {
		for _, text := range spellings {
			if _, err := readTime(text); err == nil || err.Error() != `row 2, column start: invalid value "`+text+`": expected `+expected.Error() {
				t.Errorf("%q has the error %v, expected %q", text, err, expected)
			}
		}
	}
}
