// Package spec describes Redis commands without executing them: their arity, keys, shards and limits.
package spec

import "sunkv/internal/version"

// Command describes a command that runs in a shard.
type Command struct {
	// Name is in lowercase.
	Name string
	// Arity counts the name and the arguments. A negative value is a minimum.
	Arity int
	Write bool
	// FirstKey, LastKey and KeyStep locate the keys as in the reply to COMMAND: the name has index 0, and a negative
	// LastKey counts from the end. They are 0 if the options determine the keys.
	FirstKey, LastKey, KeyStep int
	// MinVersion is the cluster version from which clients may send the command, or 0 if it predates version 6.
	MinVersion version.Number

	// hasKeyCount reports that the number of source keys precedes them, and follows a timeout or the target key of a STORE command.
	hasKeyCount bool
	isScript    bool
	mayBlock    bool
}

// AcceptsCount reports whether wordCount, which includes the name, satisfies the arity.
func (c *Command) AcceptsCount(wordCount int) bool {
	return wordCount == c.Arity || c.Arity < 0 && wordCount >= -c.Arity
}

// MayBlock reports whether the command can wait for data outside a block or a script.
func (c *Command) MayBlock() bool { return c.mayBlock }

// HasKeyCount reports whether an argument gives the number of keys.
func (c *Command) HasKeyCount() bool { return c.hasKeyCount }
