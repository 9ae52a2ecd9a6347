package spec

import (
	"slices"
	"strings"
)

// FindKeys returns the arguments from the first key to the last, and the distance between keys. words starts with the
// command's name, and satisfies its arity.
func (c *Command) FindKeys(words [][]byte) (keys [][]byte, step int, err error) {
	switch {
	case c.Name == "xread":
		options, err := ParseXRead(words[1:])
		return options.Keys, 1, err
	case c.Name == "xreadgroup":
		options, err := ParseXReadGroup(words[1:])
		return options.Keys, 1, err
	case c.isScript:
		keys, _, err = CutScriptKeys(words[2:])
		return keys, 1, err
	case c.hasKeyCount && strings.HasSuffix(c.Name, "store"):
		keys, _, err = c.CutCountedKeys(words[2:])
		return slices.Concat(words[1:2], keys), 1, err
	case c.hasKeyCount && c.mayBlock:
		keys, _, err = c.CutCountedKeys(words[2:])
		return keys, 1, err
	case c.hasKeyCount:
		keys, _, err = c.CutCountedKeys(words[1:])
		return keys, 1, err
	case c.FirstKey == 0:
		return nil, 1, nil
	case c.LastKey < 0:
		return words[c.FirstKey : len(words)+1+c.LastKey], c.KeyStep, nil
	}
	return words[c.FirstKey : c.LastKey+1], c.KeyStep, nil
}

// CutCountedKeys splits arguments, which start with the number of keys, into those keys and the options.
func (c *Command) CutCountedKeys(arguments [][]byte) (keys, options [][]byte, err error) {
	keyCount, err := ParseInteger(arguments[0])
	switch isCardinality := c.Name == "sintercard"; {
	case (isCardinality || strings.HasSuffix(c.Name, "mpop")) && keyCount < 1:
		err = Error("ERR numkeys should be greater than 0")
	case err != nil:
	case keyCount < 1:
		err = Errorf("ERR at least 1 input key is needed for '%s' command", c.Name)
	case keyCount < int64(len(arguments)):
		return arguments[1 : 1+keyCount], arguments[1+keyCount:], nil
	case isCardinality:
		err = Error("ERR Number of keys can't be greater than number of args")
	default:
		err = ErrSyntax
	}
	return nil, nil, err
}

// ReadsAllKeys reports whether the command covers a shard instead of naming keys.
func (c *Command) ReadsAllKeys() bool { return c.Name == "scan" || c.Name == "dbsize" }

// FindCoveredShard returns the shard that the arguments of such a command select.
func (c *Command) FindCoveredShard(arguments [][]byte) ([]byte, error) {
	switch {
	case c.Name == "scan":
		return FindScanShard(arguments)
	case len(arguments) == 0:
		return []byte(DefaultShard), nil
	case len(arguments) == 2 && IsKeyword(arguments[0], "shard") && len(arguments[1]) > 0:
		return FindScanShard([][]byte{[]byte("0"), arguments[0], arguments[1]})
	}
	return nil, Error("ERR syntax error, expected DBSIZE [SHARD name]")
}

// FindRoutingKey returns a key in the shard of a command, unless the command is invalid. words starts with its name.
func (c *Command) FindRoutingKey(words [][]byte) (key string, found bool) {
	if !c.AcceptsCount(len(words)) {
		return "", false
	}
	if c.ReadsAllKeys() {
		tag, err := c.FindCoveredShard(words[1:])
		return "{" + string(tag) + "}", err == nil
	}
	keys, _, err := c.FindKeys(words)
	if err != nil || len(keys) == 0 {
		return "", false
	}
	return string(keys[0]), true
}
