package csvtable

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// The patterns match uppercase text with single spaces.
	unixPattern       = regexp.MustCompile(`^(\d{10})(?:\.(\d{1,9})|((?:\d{3}){0,3}))$`)
	numberPattern     = regexp.MustCompile(`^[\d.,E+]+$`)
	clockPattern      = regexp.MustCompile(`^(.*\d)(?:T|,? )(\d\d?)(?::(\d\d)(?::(\d\d(?:[.,]\d+)?))? ?(AM|PM)?| ?(AM|PM)) ?(.*)$`)
	offsetPattern     = regexp.MustCompile(`^(?:Z|UTC|GMT)?(?:([+-])(\d\d?)(?::?(\d\d))?(?: [A-Z]+)?)?$`)
	dayOrMonthPattern = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d\d`)

	dateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "Jan 2, 2006", "January 2, 2006", "2 Jan 2006", "2 January 2006", "2-Jan-2006"}
)

// The errors of parseTime complete the phrase "expected ...".
var (
	errTimeSyntax = errors.New("a time from 1970 to 2200, year first, such as 2027-02-01T09:00:00Z")
	errDayOrMonth = errors.New("the year first, such as 2027-02-01, because the order of day and month is ambiguous")
	errTimeZone   = errors.New("UTC or an offset such as -08:00, because names of time zones are ambiguous")
	errTimeNumber = errors.New("a time such as 2027-02-01T09:00:00Z, or a Unix time of 10, 13, 16 or 19 digits; " +
		"this number is ambiguous, because it can be a date without separators, a spreadsheet's day count or a rounded value")
)

// parseTime accepts the unambiguous spellings of a time. One without an offset is in UTC, and a date alone is its midnight.
func parseTime(text string) (parsed time.Time, hasOffset bool, err error) {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed, true, nil
	}
	switch text = strings.Join(strings.Fields(strings.ToUpper(text)), " "); {
	case dayOrMonthPattern.MatchString(text):
		return time.Time{}, false, errDayOrMonth
	case numberPattern.MatchString(text) && strings.Count(text, ".") < 2:
		parsed, err = parseUnixTime(text)
		return parsed, true, err
	}
	date, clock := text, "00:00:00Z"
	if match := clockPattern.FindStringSubmatch(text); match != nil {
		hour, err := convertHour(match[2], match[5]+match[6])
		offset, offsetErr := normalizeOffset(match[7])
		if err := cmp.Or(err, offsetErr); err != nil {
			return time.Time{}, false, err
		}
		hasOffset = match[7] != ""
		date, clock = match[1], fmt.Sprintf("%02d:%02s:%02s%s", hour, match[3], match[4], offset)
	}
	for _, layout := range dateLayouts {
		if parsed, err := time.Parse(layout+" 15:04:05Z07:00", date+" "+clock); err == nil {
			return parsed, hasOffset, nil
		}
	}
	return time.Time{}, false, errTimeSyntax
}

// parseUnixTime tells seconds, milliseconds, microseconds and nanoseconds by their lengths, which hold from 2001 to 2286.
func parseUnixTime(text string) (time.Time, error) {
	match := unixPattern.FindStringSubmatch(text)
	if compact, err := time.Parse("2006010215", text); match == nil || err == nil && compact.Year()/100 == 20 {
		return time.Time{}, errTimeNumber
	}
	seconds, _ := strconv.ParseInt(match[1], 10, 64)
	nanoseconds, _ := strconv.ParseInt((match[2] + match[3] + "000000000")[:9], 10, 64)
	return time.Unix(seconds, nanoseconds), nil
}

// convertHour returns the hour of the day. meridiem is "AM", "PM" or empty.
func convertHour(digits, meridiem string) (int, error) {
	hour, _ := strconv.Atoi(digits)
	switch {
	case meridiem == "":
		return hour, nil
	case hour < 1 || hour > 12:
		return 0, errTimeSyntax
	case meridiem == "PM":
		return hour%12 + 12, nil
	}
	return hour % 12, nil
}

// normalizeOffset returns a zone in the form +hh:mm.
func normalizeOffset(zone string) (string, error) {
	match := offsetPattern.FindStringSubmatch(zone)
	if match == nil {
		return "", errTimeZone
	}
	return fmt.Sprintf("%s%02s:%02s", cmp.Or(match[1], "+"), match[2], match[3]), nil
}
