package spec

// ErrNoScript is the reply to EVALSHA for a script that the node does not know.
const ErrNoScript = Error("NOSCRIPT No matching script.")

func (c *Command) markScript() *Command {
	c.isScript, c.hasKeyCount = true, true
	return c
}

// IsScript reports whether the command is EVAL, EVALSHA or one of their read-only forms.
func (c *Command) IsScript() bool { return c.isScript }

// CutScriptKeys splits the arguments that follow a script into its KEYS and ARGV.
func CutScriptKeys(arguments [][]byte) (keys, values [][]byte, err error) {
	keyCount, err := ParseInteger(arguments[0])
	switch {
	case err != nil:
		return nil, nil, err
	case keyCount < 0:
		return nil, nil, Error("ERR Number of keys can't be negative")
	case keyCount >= int64(len(arguments)):
		return nil, nil, Error("ERR Number of keys can't be greater than number of args")
	}
	return arguments[1 : 1+keyCount], arguments[1+keyCount:], nil
}
