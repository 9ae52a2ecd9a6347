package client

import (
	"context"
	"encoding"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

// sessionCommands change the state of a connection, which the next command would not use, or make it receive
// further replies, which later commands would take for their own.
var sessionCommands = []string{
	"multi", "exec", "discard", "watch", "unwatch", "hello", "auth", "reset", "quit",
	"subscribe", "psubscribe", "ssubscribe", "unsubscribe", "punsubscribe", "sunsubscribe", "xtail", "xuntail",
}

// runPrepared calls run unless one of commands cannot be sent, and returns their first error.
func (c *Client) runPrepared(commands []redis.Cmder, run func(prepared []redis.Cmder)) error {
	prepared := slices.Clone(commands)
	for index, original := range commands {
		// The arguments of Do are the caller's own slice, which must not change.
		if _, isGeneric := original.(*redis.Cmd); isGeneric && slices.ContainsFunc(original.Args(), needsMarshaling) {
			prepared[index] = redis.NewCmd(context.Background(), slices.Clone(original.Args())...)
		}
		if err := prepareCommand(prepared[index]); err != nil {
			(&request{commands: commands}).setError(err)
			return err
		}
		prepared[index] = c.inlineScript(prepared[index])
	}
	run(prepared)
	for index, original := range commands {
		if generic, ok := original.(*redis.Cmd); ok {
			generic.SetVal(prepared[index].(*redis.Cmd).Val())
			generic.SetErr(prepared[index].Err())
		}
	}
	return findFirstError(commands)
}

// prepareCommand marshals the arguments once. Every attempt then sends the same bytes, and a marshaling error is not
// mistaken for a failed connection.
func prepareCommand(command redis.Cmder) (err error) {
	if slices.Contains(sessionCommands, command.Name()) {
		return fmt.Errorf("sunkv: %q needs a dedicated connection; use TxPipelined with Require conditions, Subscribe, TailStream or Options", command.Name())
	}
	arguments := command.Args()
	for index, argument := range arguments {
		if !needsMarshaling(argument) {
			continue
		}
		if arguments[index], err = argument.(encoding.BinaryMarshaler).MarshalBinary(); err != nil {
			arguments[index] = argument
			return fmt.Errorf("sunkv: nothing was sent: marshal argument %d of %q: %w", index, command.Name(), err)
		}
	}
	return nil
}

// needsMarshaling reports whether go-redis would call MarshalBinary.
func needsMarshaling(argument any) bool {
	switch argument.(type) {
	case time.Time, *time.Time:
		return false
	case encoding.BinaryMarshaler:
		return true
	}
	return false
}
