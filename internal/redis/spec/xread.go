package spec

import (
	"math"
	"time"
)

// BlockForever is the block timeout of XREAD BLOCK 0. It is long enough never to pass, and short enough to add to a time.
const BlockForever = 100 * 365 * 24 * time.Hour

// HistorySeparator precedes the optional history id in an id of XREAD.
const HistorySeparator = "@"

// XReadOptions are the arguments of XREAD or XREADGROUP.
type XReadOptions struct {
	Limit int64
	// BlockTimeout is 0 without BLOCK.
	BlockTimeout time.Duration
	// FailsIfTrimmed is the option TRIMMED ERROR.
	FailsIfTrimmed  bool
	Keys, IDs       [][]byte
	Group, Consumer []byte
	// SkipsAcknowledgment is the option NOACK.
	SkipsAcknowledgment bool
}

// ParseXRead takes the arguments after the command's name.
func ParseXRead(arguments [][]byte) (XReadOptions, error) { return parseStreamRead(arguments, false) }

// ParseXReadGroup takes the arguments after the command's name.
func ParseXReadGroup(arguments [][]byte) (XReadOptions, error) {
	return parseStreamRead(arguments, true)
}

func parseStreamRead(arguments [][]byte, needsGroup bool) (options XReadOptions, err error) {
	options.Limit = math.MaxInt64
	for hasGroup := false; len(arguments) > 1 && err == nil; {
		wordCount := 2
		switch name := arguments[0]; {
		case needsGroup && IsKeyword(name, "noack"):
			options.SkipsAcknowledgment, wordCount = true, 1
		case needsGroup && IsKeyword(name, "group") && len(arguments) > 2:
			options.Group, options.Consumer, hasGroup, wordCount = arguments[1], arguments[2], true, 3
		case IsKeyword(name, "block"):
			options.BlockTimeout, err = parseBlockTimeout(arguments[1])
		case IsKeyword(name, "count"):
			if options.Limit, err = ParseInteger(arguments[1]); options.Limit <= 0 {
				options.Limit = math.MaxInt64
			}
		case !needsGroup && IsKeyword(name, "trimmed") && IsKeyword(arguments[1], "error"):
			options.FailsIfTrimmed = true
		case IsKeyword(name, "streams"):
			operands := arguments[1:]
			switch isBalanced := len(operands)%2 == 0; {
			case !isBalanced && needsGroup:
				return options, Error("ERR Unbalanced 'xreadgroup' list of streams: for each stream key an ID or '>' must be specified.")
			case needsGroup && !hasGroup:
				return options, Error("ERR Missing GROUP option for XREADGROUP")
			case !isBalanced:
				return options, Error("ERR Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified.")
			}
			options.Keys, options.IDs = operands[:len(operands)/2], operands[len(operands)/2:]
			return options, nil
		default:
			err = ErrSyntax
		}
		arguments = arguments[wordCount:]
	}
	if err == nil {
		err = ErrSyntax
	}
	return options, err
}

func parseBlockTimeout(text []byte) (time.Duration, error) {
	milliseconds, err := ParseInteger(text)
	switch {
	case err != nil:
		return 0, Error("ERR timeout is not an integer or out of range")
	case milliseconds < 0:
		return 0, Error("ERR timeout is negative")
	case milliseconds == 0 || milliseconds > BlockForever.Milliseconds():
		return BlockForever, nil
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}
