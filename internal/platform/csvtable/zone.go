package csvtable

import (
	"errors"
	"strings"
	"time"
	_ "time/tzdata" // A host may have no time zone database.
)

// maxCachedZoneCount exceeds the number of zones in the IANA database.
const maxCachedZoneCount = 1024

// These complete the phrase "expected ...".
var (
	errZoneName     = errors.New("a time zone such as Asia/Tokyo, UTC or +09:00; abbreviations such as CST are ambiguous")
	errSkippedTime  = errors.New("a time that exists in the row's time zone, whose clocks skip this one")
	errRepeatedTime = errors.New("a time with an offset such as -08:00, because this one occurs twice in the row's time zone")
)

// parseZone accepts an offset, or a name of the IANA database that is no abbreviation.
func parseZone(text string) (*time.Location, error) {
	uppercase := strings.ToUpper(text)
	if offset, err := normalizeOffset(uppercase); err == nil && text != "" {
		if parsed, err := time.ParseInLocation("-07:00", offset, time.UTC); err == nil {
			return parsed.Location(), nil
		}
	}
	if text == uppercase || strings.HasPrefix(uppercase, "LOCAL") { // Local and localtime would be the zone of this host.
		return nil, errZoneName
	}
	zone, err := time.LoadLocation(text)
	if err != nil {
		return nil, errZoneName
	}
	return zone, nil
}

// readZone returns the time zone in column, or UTC if the table lacks that column.
func (r *Record) readZone(column int) *time.Location {
	if column == noColumn || r.fieldIndexes[column] < 0 {
		return time.UTC
	}
	if zone := r.zones[r.OptionalText(column)]; zone != nil {
		return zone
	}
	text := strings.Clone(r.OptionalText(column))
	zone, err := parseZone(text)
	if err != nil {
		r.Reject(column, err.Error())
		return time.UTC
	}
	if len(r.zones) < maxCachedZoneCount {
		r.zones[text] = zone
	}
	return zone
}

// resolveWallTime returns the one instant at which the clocks of zone show the date and time of wallTime, which is in UTC.
func resolveWallTime(wallTime time.Time, zone *time.Location) (time.Time, error) {
	instant, err := time.Time{}, errSkippedTime
	for _, distance := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallTime.Add(distance).In(zone).Zone()
		candidate := wallTime.Add(-time.Duration(offset) * time.Second)
		if _, actualOffset := candidate.In(zone).Zone(); actualOffset != offset {
			continue
		}
		if err == nil && !candidate.Equal(instant) {
			return time.Time{}, errRepeatedTime
		}
		instant, err = candidate, nil
	}
	return instant, err
}
