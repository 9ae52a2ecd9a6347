package csvtable

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Record is the current row of a table. A getter that meets an invalid value returns zero and fails the row.
type Record struct {
	reader       *csv.Reader
	limiter      *rowLimiter
	columns      []string
	fieldIndexes []int
	fieldCount   int
	delimiter    rune
	headerRow    int
	fields       []string
	err          error
	// lastTimeText and lastTime save parsing, because sorted rows repeat their time.
	lastTimeText      string
	lastTime          time.Time
	lastTimeHasOffset bool
	// zones caches the results of parseZone.
	zones          map[string]*time.Location
	ignoredColumns []string
	// unnamedIndexes holds the fields without a name in the header that have had no value so far.
	unnamedIndexes []int
}

const noColumn = -1

// IgnoredColumns returns the first names in the header that were not requested. A column without a name, such as "#5",
// is listed once it has had a value.
func (r *Record) IgnoredColumns() []string {
	r.unnamedIndexes = slices.DeleteFunc(r.unnamedIndexes, func(index int) bool {
		hasValue := index < len(r.fields) && hasText(r.fields[index])
		if hasValue {
			r.ignoredColumns = append(r.ignoredColumns, "#"+strconv.Itoa(index+1))
		}
		return hasValue
	})
	return r.ignoredColumns
}

// readNext advances to the next row that is not blank.
func (r *Record) readNext() error {
	for {
		var err error
		r.limiter.rowBytes = 0
		if r.fields, err = r.reader.Read(); err != nil {
			if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
				return fmt.Errorf("row %d: %w", r.headerRow+parseError.StartLine, parseError.Err)
			}
			if errors.Is(err, io.ErrUnexpectedEOF) {
				return fmt.Errorf("the input is truncated: %w", err)
			}
			return err
		}
		if len(r.fields) > r.fieldCount && slices.ContainsFunc(r.fields[r.fieldCount:], hasText) {
			return fmt.Errorf("row %d has %d fields, but the header has %d: quote values that contain %q",
				r.RowNumber(), len(r.fields), r.fieldCount, r.delimiter)
		}
		if slices.ContainsFunc(r.fields, hasText) {
			return nil
		}
	}
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }

// RowNumber returns the line of the input on which the row starts, counted from 1.
func (r *Record) RowNumber() int {
	line, _ := r.reader.FieldPos(0)
	return r.headerRow + line
}

// Reject fails the row with an error that names the row, the column, its value and what was expected instead.
func (r *Record) Reject(column int, expected string) {
	if r.err == nil {
		r.err = fmt.Errorf("row %d, column %s: invalid value %.80q: expected %s",
			r.RowNumber(), r.columns[column], r.OptionalText(column), expected)
	}
}

// OptionalText returns a field without surrounding spaces.
func (r *Record) OptionalText(column int) string {
	if index := r.fieldIndexes[column]; index >= 0 && index < len(r.fields) {
		return strings.TrimSpace(r.fields[index])
	}
	return ""
}

// Text returns a field that must not be empty. It shares memory with the whole row: clone it to keep it for long.
func (r *Record) Text(column int) string {
	text := r.OptionalText(column)
	if text == "" {
		r.Reject(column, "a name")
	} else if !utf8.ValidString(text) {
		r.Reject(column, "UTF-8 text: save the file as CSV UTF-8")
	}
	return text
}

// Number returns a finite number.
func (r *Record) Number(column int) float64 {
	text := r.OptionalText(column)
	if r.delimiter != ',' {
		if separator := strings.IndexAny(text, ",."); separator > 0 && text[0] != '0' && len(text)-separator == 4 {
			r.Reject(column, "a number without a thousands separator or exactly three decimals, which look alike")
			return 0
		}
		text = strings.Replace(text, ",", ".", 1)
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		r.Reject(column, "a number without units or thousands separators")
		return 0
	}
	return value
}

// Count returns a whole number from 0 to 2^53.
func (r *Record) Count(column int) int64 {
	if count, err := strconv.ParseUint(r.OptionalText(column), 10, 53); err == nil {
		return int64(count)
	}
	value := r.Number(column)
	if value < 0 || value > 1<<53 || value != math.Trunc(value) {
		r.Reject(column, "a whole number from 0 to 2^53")
		return 0
	}
	return int64(value)
}

// Time returns a time in UTC, in the years 1970 to 2200. A field without an offset is taken as UTC.
func (r *Record) Time(column int) time.Time { return r.ZonedTime(column, noColumn) }

// ZonedTime is Time, but takes a field without an offset in the time zone of zoneColumn, if the table has that column.
func (r *Record) ZonedTime(column, zoneColumn int) time.Time {
	if text := r.OptionalText(column); text != r.lastTimeText || text == "" {
		parsed, hasOffset, err := parseTime(text)
		if err != nil || parsed.Year() < 1970 || parsed.Year() > 2200 {
			r.Reject(column, cmp.Or(err, errTimeSyntax).Error())
			return time.Time{}
		}
		r.lastTimeText, r.lastTime, r.lastTimeHasOffset = text, parsed.UTC(), hasOffset
	}
	if r.lastTimeHasOffset {
		return r.lastTime
	}
	instant, err := resolveWallTime(r.lastTime, r.readZone(zoneColumn))
	if err != nil {
		r.Reject(column, err.Error())
	}
	return instant
}

// Choice returns the element of choices that equals the field, ignoring case. Empty choices allow any printable text.
func (r *Record) Choice(column int, choices []string) string {
	text := r.Text(column)
	if len(choices) == 0 {
		if strings.ContainsFunc(text, unicode.IsControl) {
			r.Reject(column, "a name without control characters")
		}
		return text
	}
	index := slices.Index(choices, text)
	if index < 0 {
		index = slices.IndexFunc(choices, func(choice string) bool { return strings.EqualFold(choice, text) })
	}
	if index < 0 {
		r.Reject(column, "one of "+strings.Join(choices, ", "))
		return ""
	}
	return choices[index]
}

// FormatTime formats a field that Time reads back.
func FormatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

// FormatNumber formats a field that Number reads back.
func FormatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
