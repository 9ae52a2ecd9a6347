package server

import (
	"errors"
	"fmt"

	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/cluster"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

const errNoAuth = spec.Error("NOAUTH Authentication required.")

// dispatch handles one command. If it returns an error, that is the command's reply.
func (c *connection) dispatch(words [][]byte) (err error) {
	commandSpec := command.FindSpec(words[0])
	if c.transaction.isOpen && commandSpec != nil && commandSpec.IsOnce() {
		c.transaction.hasToken = true
	}
	switch {
	case commandSpec == nil:
		err = c.dispatchLocal(words)
		c.storeSummary()
		return err
	case !c.session.isAuthenticated:
		return errNoAuth
	case c.isInSubscribedMode():
		return newSubscribedModeError(commandSpec.Name)
	case c.session.account != nil:
		if err := c.authorize(&commandSpec.Command, words); err != nil {
			return err
		}
	}
	c.lastPoll.commandCount++
	switch {
	case commandSpec.MinVersion != 0 && !c.server.config.Versions.IsActive(commandSpec.MinVersion):
		return spec.Errorf("ERR %v", version.NewInactiveError("the command '"+commandSpec.Name+"'", commandSpec.MinVersion))
	case commandSpec.IsScript():
		if commandSpec, err = c.resolveScript(commandSpec, words); err != nil {
			return err
		}
	}
	switch {
	case c.transaction.isOpen:
		return queueInBlock(c, c.transaction.block.AddCommand(commandSpec, words))
	case commandSpec.IsWatch():
		return watchKeys(c, commandSpec, words)
	case len(words) == 1 && commandSpec.Name == "dbsize":
		if err := c.checkPlainDBSize(); err != nil {
			return err
		}
	}
	if err := commandSpec.Encode(&c.request, c.session.protocol, words); err != nil {
		_, isCrossShard := errors.AsType[command.CrossShardError](err)
		if timeout := commandSpec.BlockTimeout(words); timeout > 0 && isCrossShard && !commandSpec.Write {
			return readAcrossShards(c, words, timeout)
		}
		return err
	}
	c.request.Deadline = c.computeDeadline()
	if timeout := commandSpec.BlockTimeout(words); timeout > 0 {
		if !commandSpec.Write {
			return readBlocking(c, words, timeout)
		} else if plan, mayWait := commandSpec.PlanWait(words); mayWait {
			return writeBlocking(c, plan, timeout)
		}
	}
	if c.mustCloseBeforeRequest() {
		c.isClosing = true
		c.commandCount--
		return nil
	}
	isAlone := c.isAlone()
	routed := cluster.Request{Shard: c.request.Shard, ReceiptTime: c.receiptTime, IsWrite: commandSpec.Write, IsOrdered: !isAlone || c.transaction.block.Size() > 0}
	if err := c.routing.Route(routed); err != nil {
		return err
	}
	if commandSpec.IsScript() && c.mayPrefixResult(c.request.Payload) {
		return c.executeWithPrefixes(&c.request, isAlone)
	}
	return c.execute(&c.request, isAlone)
}

// isAlone reports whether the current command is the only one that the connection has received and not answered.
func (c *connection) isAlone() bool {
	return c.startsBatch && c.reader.Buffered() == 0 && c.pipeline.IsIdle()
}

func (c *connection) dispatchLocal(words [][]byte) error {
	local := spec.FindByName(localCommandsByName, words[0])
	c.session.observeLibraryName(words)
	switch {
	case local == nil:
		return c.refuseUnknown(words)
	case !local.AcceptsCount(len(words)):
		return spec.NewArityError(local.Name)
	case !c.session.isAuthenticated && !local.precedesAuth:
		return errNoAuth
	case c.isInSubscribedMode() && !local.runsWhileSubscribed:
		return newSubscribedModeError(local.Name)
	case c.session.account != nil:
		if err := c.authorize(&local.Command, words); err != nil {
			return err
		}
	}
	switch {
	case !c.reserveCopy(words):
		return c.backend.Failures.Refuse(budget.ErrNoMemory)
	case !c.transaction.isOpen || local.inBlock == runsInBlock:
		return local.run(c, words[1:])
	case command.IsPublish(&local.Command):
		return queueInBlock(c, c.transaction.block.AddMessage(words))
	case local.inBlock == refusedInBlock:
		return command.NewNotInBlockError(local.Name)
	}
	start := len(c.replies)
	if err := local.run(c, words[1:]); err != nil {
		return err
	}
	var err error
	if local.Name == "script" && spec.IsKeyword(words[1], "exists") {
		err = c.transaction.block.AddScriptExistsReply(c.replies[start:], words[2:])
	} else {
		err = c.transaction.block.AddReply(c.replies[start:])
	}
	c.replies = c.replies[:start]
	return queueInBlock(c, err)
}

func (c *connection) refuseUnknown(words [][]byte) error {
	// A web page can make a browser post to a loopback port, and the request's body would run as inline commands.
	if spec.IsKeyword(words[0], "post") || spec.IsKeyword(words[0], "host:") {
		c.isClosing = true
		return spec.Error("ERR Protocol error: this port serves the Redis protocol, not HTTP")
	}
	var preview []byte
	for _, argument := range words[1:] {
		if len(preview) >= 128 {
			break
		}
		preview = fmt.Appendf(preview, "'%.*s' ", 128-len(preview), argument)
	}
	return spec.Errorf("ERR unknown command '%.128s', with args beginning with: %s", words[0], preview)
}

// isInSubscribedMode reports whether the client cannot tell a reply from a message, so that most commands are refused.
func (c *connection) isInSubscribedMode() bool {
	return c.session.protocol == resp.RESP2 && c.subscriptions.HasTopics()
}

func newSubscribedModeError(name string) error {
	return spec.Errorf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", name)
}
