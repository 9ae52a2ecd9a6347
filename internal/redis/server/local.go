package server

import (
	"slices"

	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/redis/subscription"
)

// compatibleVersion is the Redis version that clients see. From version 8 on, some require CLUSTER SHARDS.
const compatibleVersion = "7.2.4"

// blockRule is how a local command behaves between MULTI and EXEC.
type blockRule uint8

const (
	refusedInBlock blockRule = iota
	// queuedInBlock commands change no key. They run at once, and their reply becomes part of that of EXEC.
	queuedInBlock
	runsInBlock
)

// localCommand is a command that the connection answers without a shard.
type localCommand struct {
	command.Spec
	inBlock      blockRule
	precedesAuth bool
	// runsWhileSubscribed allows the command on a RESP2 connection with subscriptions.
	runsWhileSubscribed bool
	// run receives the arguments without the name. It appends a reply or returns an error, never both.
	run func(c *connection, arguments [][]byte) error
}

var (
	localCommands       []*localCommand
	localCommandsByName = make(map[string]*localCommand)
)

// The table is filled here because COMMAND refers to it.
func init() {
	add := func(name string, arity int, inBlock blockRule, run func(*connection, [][]byte) error) *localCommand {
		added := &localCommand{Spec: command.Spec{Command: spec.Command{Name: name, Arity: arity}}, inBlock: inBlock, run: run}
		localCommands, localCommandsByName[name] = append(localCommands, added), added
		return added
	}
	add("auth", -2, refusedInBlock, runAuth).precedesAuth = true
	add("hello", -1, refusedInBlock, runHello).precedesAuth = true
	add("quit", -1, runsInBlock, runQuit).precedesAuth = true
	add("reset", 1, runsInBlock, runReset).precedesAuth = true
	add("ping", -1, queuedInBlock, runPing)
	add("echo", 2, queuedInBlock, runEcho)
	add("select", 2, queuedInBlock, runSelect)
	add("script", -2, queuedInBlock, runScript)
	add("acl", -2, refusedInBlock, runACL)
	add("client", -2, refusedInBlock, runClient)
	add("cluster", -2, refusedInBlock, runCluster)
	add("command", -1, refusedInBlock, runCommand)
	add("slowlog", -2, refusedInBlock, runSlowLog)
	add("info", -1, refusedInBlock, runInfo)
	// Every read is linearizable, which satisfies clients that ask for either mode.
	add("readonly", 1, queuedInBlock, runReadMode)
	add("readwrite", 1, queuedInBlock, runReadMode)
	add("multi", 1, refusedInBlock, runMulti)
	add("exec", 1, runsInBlock, runExec)
	add("discard", 1, runsInBlock, runDiscard)
	add("unwatch", 1, queuedInBlock, runUnwatch)
	add("xtail", -5, refusedInBlock, runXTail)
	add("xuntail", -2, refusedInBlock, runXUntail)
	add("pubsub", -2, refusedInBlock, runPubSub)
	addTopicCommand := func(kind pubsub.Kind, verb string, arity, lastKey int, run func(*subscription.Session, pubsub.Kind, [][]byte) error) {
		added := add(subscription.CommandPrefix(kind)+verb, arity, refusedInBlock, func(c *connection, arguments [][]byte) error { return run(c.subscriptions, kind, arguments) })
		added.runsWhileSubscribed = verb != "publish"
		if kind == pubsub.Kind_KIND_SHARD_CHANNEL {
			added.FirstKey, added.LastKey, added.KeyStep = 1, lastKey, 1
		}
	}
	for kind := range pubsub.Kind(len(pubsub.Kind_name)) {
		addTopicCommand(kind, "subscribe", -2, -1, (*subscription.Session).Subscribe)
		addTopicCommand(kind, "unsubscribe", -1, -1, (*subscription.Session).Unsubscribe)
		if kind != pubsub.Kind_KIND_PATTERN {
			addTopicCommand(kind, "publish", 3, 1, (*subscription.Session).Publish)
		}
	}
	for _, name := range []string{"ping", "quit", "reset"} {
		localCommandsByName[name].runsWhileSubscribed = true
	}
}

func runPing(c *connection, arguments [][]byte) error {
	switch {
	case len(arguments) > 1:
		return spec.NewArityError("ping")
	case c.isInSubscribedMode():
		c.replies = resp.AppendStrings(c.replies, "pong", string(slices.Concat(arguments...)))
	case len(arguments) == 1:
		return runEcho(c, arguments)
	default:
		c.replies = resp.AppendSimple(c.replies, "PONG")
	}
	return nil
}

func runEcho(c *connection, arguments [][]byte) error {
	c.replies = resp.AppendBulk(c.replies, arguments[0])
	return nil
}

func runSelect(c *connection, arguments [][]byte) error {
	return c.setReplies(resp.AppendOK(c.replies), command.CheckDatabase(arguments[0]))
}

func runReadMode(c *connection, _ [][]byte) error { return c.replyOK() }

func runQuit(c *connection, _ [][]byte) error {
	c.isClosing = true
	return c.replyOK()
}

func runReset(c *connection, _ [][]byte) error {
	c.session.reset()
	c.transaction.reset()
	c.subscriptions.Reset()
	c.tails.Reset()
	c.session.waitGrant.Store(nil)
	c.replies = resp.AppendSimple(c.replies, "RESET")
	return nil
}

func runClient(c *connection, arguments [][]byte) error {
	switch subcommand := arguments[0]; {
	case command.IsSubcommand(arguments, "id", 0):
		c.replies = resp.AppendInteger(c.replies, c.session.id)
	case command.IsSubcommand(arguments, "getname", 0) && c.session.name == "":
		c.replies = c.session.protocol.AppendNull(c.replies)
	case command.IsSubcommand(arguments, "getname", 0):
		c.replies = resp.AppendBulk(c.replies, c.session.name)
	case command.IsSubcommand(arguments, "setname", 1):
		if err := c.session.setName(arguments[1]); err != nil {
			return err
		}
		return c.replyOK()
	case command.IsSubcommand(arguments, "setinfo", 2):
		return c.replyOK() // dispatchLocal has recorded the library's name.
	case command.IsSubcommand(arguments, "demand", 1):
		return c.setReplies(resp.AppendOK(c.replies), c.session.setDemand(arguments[1]))
	case command.IsSubcommand(arguments, "publisher", 2):
		return c.subscriptions.SetPublisher(arguments[1], arguments[2])
	case command.IsSubcommand(arguments, "info", 0):
		return c.replyConnections(c)
	case spec.IsKeyword(subcommand, "list"):
		return runClientList(c, arguments[1:])
	case spec.IsKeyword(subcommand, "kill") && len(arguments) > 1:
		return runClientKill(c, arguments[1:])
	case spec.IsKeyword(subcommand, "tracking"):
		return runClientTracking(c, arguments)
	case spec.IsKeyword(subcommand, "caching"):
		c.transaction.expectsCaching = true
		return errCachingUnsupported
	default:
		return command.NewSubcommandError("client", arguments)
	}
	return nil
}

const errCachingUnsupported = spec.Error("ERR client-side caching is not supported")

// runClientTracking accepts the two forms that track no key. Some clients cannot connect without TRACKING ON OPTIN.
func runClientTracking(c *connection, arguments [][]byte) error {
	options := arguments[1:]
	if command.IsSubcommand(options, "off", 0) || command.IsSubcommand(options, "on", 1) && spec.IsKeyword(options[1], "optin") {
		return c.replyOK()
	}
	return errCachingUnsupported
}

func runAuth(c *connection, arguments [][]byte) error {
	return c.setReplies(resp.AppendOK(c.replies), c.session.applyAuth(arguments, c.authenticate))
}

func runHello(c *connection, arguments [][]byte) error {
	if err := c.session.applyHello(arguments, c.subscriptions.HasTopics(), c.authenticate); err != nil {
		return err
	}
	isReady := c.server.config.IsReady
	c.replies = c.session.appendHello(c.replies, isReady == nil || isReady())
	return nil
}

func runCluster(c *connection, arguments [][]byte) error {
	defer c.recordSlotMapFetch()
	if command.IsSubcommand(arguments, "shards", 0) {
		return c.setReplies(c.routing.AppendShards(c.replies, c.session.protocol, c.session.sharingLibrary, c.receiptTime))
	}
	return c.setReplies(c.routing.RunCommand(c.replies, arguments, c.session.findSlotMapLibrary(), c.receiptTime))
}

func runPubSub(c *connection, arguments [][]byte) error { return c.subscriptions.RunPubSub(arguments) }

func runXTail(c *connection, arguments [][]byte) error {
	c.session.hasUsedTails = true
	reply, firstRead := c.tails.Start(c.session.protocol, arguments, c.session.isBackground, c.pipeline.HasRequestFor)
	if firstRead == nil {
		c.AppendReply(reply)
		return nil
	}
	firstRead.Deadline = c.computeDeadline()
	return c.queueRequest(firstRead)
}

func runXUntail(c *connection, tags [][]byte) error {
	c.replies = resp.AppendInteger(c.replies, c.tails.Stop(tags))
	return nil
}
