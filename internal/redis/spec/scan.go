package spec

import (
	"bytes"
	"slices"
	"strconv"
)

const defaultScanCount = 10

// ScanOptions are the arguments of SCAN and its variants from the cursor on.
type ScanOptions struct {
	Cursor     uint64
	Count      int
	Pattern    []byte
	HasPattern bool
	// TypeName and shard are options of SCAN, and OmitsValues is one of HSCAN and ZSCAN.
	TypeName    string
	shard       []byte
	OmitsValues bool
}

// ParseCursor parses the cursor of SCAN or one of its variants.
func ParseCursor(argument []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil {
		return 0, Error("ERR invalid cursor")
	}
	return cursor, nil
}

// ParseScanOptions takes the name of the scanned key's type, or "none" for SCAN.
func ParseScanOptions(arguments [][]byte, kind string) (options ScanOptions, err error) {
	options.Count = defaultScanCount
	if options.Cursor, err = ParseCursor(arguments[0]); err != nil {
		return options, err
	}
	for arguments = arguments[1:]; len(arguments) > 0 && err == nil; {
		if omitsScores := IsKeyword(arguments[0], "noscores"); omitsScores || IsKeyword(arguments[0], "novalues") {
			if omitsScores && kind != "zset" {
				return options, ErrNoScores
			} else if !omitsScores && kind != "hash" {
				return options, Error("ERR NOVALUES option can only be used in HSCAN")
			}
			options.OmitsValues, arguments = true, arguments[1:]
			continue
		}
		if len(arguments) < 2 {
			return options, ErrSyntax
		}
		err = options.add(arguments[0], arguments[1], kind)
		arguments = arguments[2:]
	}
	return options, err
}

func (o *ScanOptions) add(name, value []byte, kind string) error {
	switch {
	case IsKeyword(name, "count"):
		count, err := ParseInteger(value)
		if err == nil && count < 1 {
			err = ErrSyntax
		}
		o.Count = int(min(count, maxScanCount))
		return err
	case IsKeyword(name, "match"):
		o.Pattern, o.HasPattern = value, true
		return CheckLength("pattern", len(value), maxPatternBytes)
	case IsKeyword(name, "type") && kind == "none":
		o.TypeName = string(bytes.ToLower(value))
		if !slices.Contains([]string{"string", "hash", "stream", "list", "set", "zset"}, o.TypeName) {
			return Errorf("ERR unknown type name '%.64s'", value)
		}
		return nil
	case IsKeyword(name, "shard") && kind == "none":
		o.shard = value
		return nil
	}
	return ErrSyntax
}

// FindScanShard returns the shard that the arguments of SCAN select.
func FindScanShard(arguments [][]byte) ([]byte, error) {
	options, err := ParseScanOptions(arguments, "none")
	if err != nil {
		return nil, err
	}
	if len(options.shard) > 0 {
		if bytes.IndexByte(options.shard, '}') >= 0 {
			return nil, Errorf("ERR invalid shard name %.64q: no hash tag contains '}'", options.shard)
		}
		return options.shard, nil
	}
	literal := options.Pattern
	if end := bytes.IndexAny(literal, globCharacters); end >= 0 {
		literal = literal[:end]
	}
	if tag := FindHashTag(literal); tag != nil {
		return tag, nil
	}
	return nil, Error("ERR SCAN covers one shard: start the MATCH pattern with a hash tag, as in {acme}*, or add SHARD " + DefaultShard)
}
