package client

import (
	"context"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// maxScriptBytes limits the sources that a client remembers.
const maxScriptBytes = 16 << 20

// inlineScript remembers the source of SCRIPT LOAD, and returns an EVAL in place of an EVALSHA of such a source. Only one
// node gets SCRIPT LOAD, and any node can get the later commands.
func (c *Client) inlineScript(command redis.Cmder) redis.Cmder {
	name, arguments := command.Name(), command.Args()
	_, isGeneric := command.(*redis.Cmd)
	switch {
	case len(arguments) < 2:
	case name == "script" && len(arguments) == 3 && strings.EqualFold(formatArgument(arguments[1]), "load"):
		source := formatArgument(arguments[2])
		digest := redis.NewScript(source).Hash()
		c.scripts.Put([]byte(digest), source, len(digest)+len(source))
	case name == "script" && strings.EqualFold(formatArgument(arguments[1]), "flush"):
		c.scripts.Clear()
	case isGeneric && strings.HasPrefix(name, "evalsha"):
		if source, found := c.scripts.Get([]byte(strings.ToLower(formatArgument(arguments[1])))); found {
			return redis.NewCmd(context.Background(), slices.Concat([]any{strings.Replace(name, "sha", "", 1), source}, arguments[2:])...)
		}
	}
	return command
}
