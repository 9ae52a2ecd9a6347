package spec

import (
	"math"
	"strconv"
	"time"
)

// BlockTimeout returns how long a command may wait for data, or 0 if it never waits or its timeout is invalid. words starts
// with the command's name.
func (c *Command) BlockTimeout(words [][]byte) (timeout time.Duration) {
	switch {
	case !c.mayBlock || !c.AcceptsCount(len(words)):
	case c.Name == "xread":
		options, _ := ParseXRead(words[1:])
		timeout = options.BlockTimeout
	case c.Name == "xreadgroup":
		options, _ := ParseXReadGroup(words[1:])
		timeout = options.BlockTimeout
	default:
		_, text := c.CutPopTimeout(words[1:])
		timeout, _ = ParsePopTimeout(text)
	}
	return timeout
}

// CutPopTimeout splits the arguments of a blocking pop into its timeout and the others.
func (c *Command) CutPopTimeout(arguments [][]byte) (others [][]byte, timeout []byte) {
	if c.hasKeyCount {
		return arguments[1:], arguments[0]
	}
	return arguments[:len(arguments)-1], arguments[len(arguments)-1]
}

// ParsePopTimeout parses a number of seconds, and rounds it up to milliseconds. It returns BlockForever for 0.
func ParsePopTimeout(text []byte) (time.Duration, error) {
	const maxTimeoutBytes = 64
	seconds, err := strconv.ParseFloat(string(text[:min(len(text), maxTimeoutBytes)]), 64)
	switch milliseconds := math.Ceil(seconds * 1000); {
	case err != nil || math.IsNaN(seconds) || len(text) > maxTimeoutBytes:
		return 0, Error("ERR timeout is not a float or out of range")
	case milliseconds >= math.MaxInt64:
		return 0, Error("ERR timeout is out of range")
	case milliseconds < 0:
		return 0, Error("ERR timeout is negative")
	case milliseconds == 0 || milliseconds > float64(BlockForever.Milliseconds()):
		return BlockForever, nil
	default:
		return time.Duration(milliseconds) * time.Millisecond, nil
	}
}
