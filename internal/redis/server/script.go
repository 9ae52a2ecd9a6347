package server

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/redis/subscription"
)

// resolveScript is command.ScriptRegistry.Resolve for the connection's current command.
func (c *connection) resolveScript(sent *command.Spec, words [][]byte) (*command.Spec, error) {
	var block *command.Transaction
	if c.transaction.isOpen {
		block = &c.transaction.block
	}
	resolved, err := c.server.scripts.Resolve(c.newScriptContext(), sent, words, block)
	if err == nil && c.session.account != nil {
		command.RestrictScript(words, c.session.account.name, c.session.user)
	}
	return resolved, c.convertScriptError(err)
}

func (c *connection) newScriptContext() command.ScriptContext {
	return command.ScriptContext{Clock: c.backend.Clock, Timers: c.backend.Timers, Deadline: c.computeDeadline()}
}

// convertScriptError returns the reply for an error of command.ScriptRegistry, or nil.
func (c *connection) convertScriptError(err error) error {
	if errors.Is(err, command.ErrScriptsOverloaded) {
		return c.backend.Failures.Refuse(err)
	}
	return err
}

// runScript runs SCRIPT, which concerns only this node.
func runScript(c *connection, arguments [][]byte) error {
	switch scripts, operands := c.server.scripts, arguments[1:]; {
	case command.IsSubcommand(arguments, "load", 1):
		digest, err := scripts.Load(c.newScriptContext(), operands[0])
		return c.setReplies(resp.AppendBulk(c.replies, digest), c.convertScriptError(err))
	case spec.IsKeyword(arguments[0], "exists") && len(operands) > 0:
		c.replies = resp.AppendArray(c.replies, len(operands))
		for _, digest := range operands {
			var count int64
			if scripts.Contains(digest) {
				count = 1
			}
			c.replies = resp.AppendInteger(c.replies, count)
		}
		return nil
	case spec.IsKeyword(arguments[0], "flush") && c.transaction.isOpen:
		return command.NewNotInBlockError("script flush")
	case spec.IsKeyword(arguments[0], "flush"):
		if len(operands) > 0 && !command.IsSubcommand(operands, "sync", 0) && !command.IsSubcommand(operands, "async", 0) {
			return spec.Error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
		}
		scripts.Clear()
		return c.replyOK()
	case command.IsSubcommand(arguments, "kill", 0):
		return spec.Error("NOTBUSY No scripts in execution right now.")
	}
	return command.NewSubcommandError("script", arguments)
}

// mayPrefixResult reports whether the result of a script or a block can have messages or a denial before its reply.
func (c *connection) mayPrefixResult(payload []byte) bool {
	return command.MayPublish(payload) || c.session.account != nil && command.Machine{}.RunsProgram(payload)
}

// executeWithPrefixes queues a request for which mayPrefixResult is true. It logs the denial and publishes the messages.
func (c *connection) executeWithPrefixes(request *kv.Request, isAlone bool) error {
	held, userName, mayPublish := new(subscription.ResultMessages), c.session.account.userName(), command.MayPublish(request.Payload)
	isShed := false
	if mayPublish {
		err := c.subscriptions.CheckBacklog()
		if isShed = err != nil; isShed && !command.HasToken(request.Payload) {
			return c.backend.Failures.Refuse(err)
		}
	}
	filterReply := func(result []byte) []byte {
		decision, result := command.CutDenial(result)
		if decision.Reason != acl.Allowed {
			c.recordDenial("command_denied", denial{decision.Reason.String(), "lua", decision.Object, userName})
		}
		return held.TakeResult(result)
	}
	if request.IsBackground = c.session.isBackground; request.Shard == "" {
		result, _ := command.Machine{}.Read(nil, 0, request.Payload, nil)
		c.replies = append(c.replies, filterReply(result)...)
	} else if err := c.prepareWrite(request); err != nil {
		return err
	} else if err := c.queueRequest(&pipeline.Request{Request: *request, IsAlone: isAlone, IsShed: isShed, FilterReply: filterReply}); err != nil {
		return err
	}
	if mayPublish {
		// The messages of a write that commits just before its deadline still get some time.
		c.subscriptions.PublishResult(held, request.Shard, c.computeDeadline().Add(c.backend.Deadline/10))
	}
	return nil
}
