// Package csvtable streams typed rows from CSV files with a header row, as programs and spreadsheets save them.
package csvtable

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRowBytes limits one row, so that an unclosed quote or a binary file cannot exhaust memory.
	MaxRowBytes = 1 << 20
	// maxPreambleRows limits the title and blank rows above the header.
	maxPreambleRows = 20
	bufferBytes     = 64 << 10
	// maxIgnoredColumnCount limits the result of Record.IgnoredColumns.
	maxIgnoredColumnCount = 100
	// ZoneColumn is the name for the zoneColumn of Record.ZonedTime. A header may also spell it "time zone" or "tz".
	ZoneColumn = "timezone"
)

var gzipMagic = []byte{0x1f, 0x8b}

// Read yields parse's result for each row below the header, and stops after the first error. The input may be
// gzipped. Columns are matched by name, in any order and case, and others are ignored. The Record's getters take an
// index into columns followed by optionalColumns. The fields of an absent optional column are empty.
func Read[T any](input io.Reader, columns []string, parse func(*Record) T, optionalColumns ...string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		record, err := openTable(input, columns, optionalColumns)
		for err == nil {
			if err = record.readNext(); err != nil {
				break
			}
			value := parse(record)
			if err = record.err; err == nil && !yield(value, nil) {
				return
			}
		}
		if err != io.EOF { //nolint:errorlint // A wrapped EOF is a truncated input.
			var zero T
			yield(zero, err)
		}
	}
}

// ReadFile applies read to the file at path, anew for each iteration, and adds path to its errors.
func ReadFile[T any](path string, read func(io.Reader) iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(*new(T), err)
			return
		}
		defer file.Close()
		for value, err := range read(file) {
			if err != nil {
				err = fmt.Errorf("%s: %w", path, err)
			}
			if !yield(value, err) {
				return
			}
		}
	}
}

// Collect returns all values of rows, or its first error.
func Collect[T any](rows iter.Seq2[T, error]) ([]T, error) {
	var values []T
	for value, err := range rows {
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// Write writes the header and one row for each value of rows.
func Write[T any](output io.Writer, columns []string, rows iter.Seq[T], format func(T) []string) error {
	writer := csv.NewWriter(output)
	if err := writer.Write(columns); err != nil {
		return err
	}
	for row := range rows {
		if err := writer.Write(format(row)); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

func openTable(input io.Reader, columns, optionalColumns []string) (*Record, error) {
	buffered := bufio.NewReaderSize(input, bufferBytes)
	input = buffered
	if magic, err := buffered.Peek(len(gzipMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if bytes.Equal(magic, gzipMagic) {
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	limiter := &rowLimiter{input: transform.NewReader(input, unicode.BOMOverride(transform.Nop))}
	lines := bufio.NewReaderSize(limiter, bufferBytes)
	if start, err := lines.Peek(4096); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if !bytes.ContainsRune(start, '\n') && bytes.ContainsRune(start, '\r') {
		lines = bufio.NewReaderSize(carriageReturnReader{lines}, bufferBytes)
	}
	for lineNumber := 1; lineNumber <= maxPreambleRows; lineNumber++ {
		line, err := lines.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("row %d: %w", lineNumber, err)
		}
		record, err := parseHeader(line, columns, optionalColumns)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", lineNumber, err)
		}
		if record != nil {
			record.reader = csv.NewReader(lines)
			record.reader.Comma, record.reader.FieldsPerRecord, record.reader.ReuseRecord = record.delimiter, -1, true
			record.reader.TrimLeadingSpace = record.delimiter != '\t'
			record.limiter, record.headerRow = limiter, lineNumber
			return record, nil
		}
	}
	return nil, fmt.Errorf("no header in the first %d rows: expected the columns %s", maxPreambleRows, strings.Join(columns, ","))
}

var headerSeparatorReplacer = strings.NewReplacer("-", " ", "/", " per ")

// normalizeColumnName converts a name in a header, such as "Reads/hour", to the form reads_per_hour.
func normalizeColumnName(name string) string {
	name = strings.Join(strings.Fields(headerSeparatorReplacer.Replace(strings.ToLower(name))), "_")
	if name == "time_zone" || name == "tz" {
		return ZoneColumn
	}
	return name
}

// parseHeader returns nil if line is not a header, which names at least two of columns.
func parseHeader(line string, columns, optionalColumns []string) (*Record, error) {
	for _, delimiter := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma, reader.TrimLeadingSpace = delimiter, delimiter != '\t'
		names, _ := reader.Read() // A line that does not parse with this delimiter matches no column.
		record := &Record{columns: slices.Concat(columns, optionalColumns), delimiter: delimiter, fieldCount: len(names)}
		record.zones = make(map[string]*time.Location)
		for index, name := range names {
			switch names[index] = normalizeColumnName(name); {
			case slices.Contains(record.columns, names[index]) || len(record.ignoredColumns)+len(record.unnamedIndexes) == maxIgnoredColumnCount:
			case hasText(name):
				record.ignoredColumns = append(record.ignoredColumns, strings.TrimSpace(name))
			default:
				record.unnamedIndexes = append(record.unnamedIndexes, index)
			}
		}
		var missing []string
		for _, column := range record.columns {
			index := slices.Index(names, column)
			if index < 0 && slices.Contains(columns, column) {
				missing = append(missing, column)
			} else if slices.Contains(names[index+1:], column) {
				return nil, fmt.Errorf("the header has the column %s twice", column)
			}
			record.fieldIndexes = append(record.fieldIndexes, index)
		}
		if len(missing) == 0 {
			return record, nil
		}
		if len(columns)-len(missing) >= 2 {
			return nil, fmt.Errorf("the header lacks the column %s: expected %s", missing[0], strings.Join(columns, ","))
		}
	}
	return nil, nil
}

// carriageReturnReader converts the line ends of Excel's "CSV (Macintosh)".
type carriageReturnReader struct{ input io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("\r"), []byte("\n")))
	return count, err
}

// rowLimiter fails once a row exceeds MaxRowBytes, to within one buffer.
type rowLimiter struct {
	input    io.Reader
	rowBytes int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.rowBytes > MaxRowBytes {
		return 0, fmt.Errorf("a row exceeds %d bytes: check for an unclosed quote", MaxRowBytes)
	}
	count, err := l.input.Read(buffer)
	l.rowBytes += count
	return count, err
}
