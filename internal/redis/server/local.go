package server

import (
	"slices"
	"strconv"

	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// compatibleVersion is the Redis version that clients see. From version 8 on, some require CLUSTER SHARDS.
const compatibleVersion = "7.2.4"

// blockRule is how a local command behaves between MULTI and EXEC.
type blockRule uint8

const (
	refusedInBlock blockRule = iota
	// queuedInBlock commands have no effect. They run at once, and their reply becomes part of that of EXEC.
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
	add("auth", -2, refusedInBlock, (*connection).runAuth).precedesAuth = true
	add("hello", -1, refusedInBlock, (*connection).runHello).precedesAuth = true
	add("quit", -1, runsInBlock, (*connection).runQuit).precedesAuth = true
	add("reset", 1, runsInBlock, (*connection).runReset).precedesAuth = true
	add("ping", -1, queuedInBlock, (*connection).runPing)
	add("echo", 2, queuedInBlock, (*connection).runEcho)
	add("select", 2, queuedInBlock, (*connection).runSelect)
	add("client", -2, refusedInBlock, (*connection).runClient)
	add("cluster", -2, refusedInBlock, (*connection).runCluster)
	add("command", -1, refusedInBlock, (*connection).runCommand)
	add("info", -1, refusedInBlock, (*connection).runInfo)
	// Every read is linearizable, which satisfies clients that ask for either mode.
	add("readonly", 1, queuedInBlock, (*connection).runReadMode)
	add("readwrite", 1, queuedInBlock, (*connection).runReadMode)
	add("multi", 1, refusedInBlock, (*connection).runMulti)
	add("exec", 1, runsInBlock, (*connection).runExec)
	add("discard", 1, runsInBlock, (*connection).runDiscard)
	add("unwatch", 1, queuedInBlock, (*connection).runUnwatch)
	add("xtail", -5, refusedInBlock, (*connection).runXTail)
	add("xuntail", -2, refusedInBlock, (*connection).runXUntail)
	add("pubsub", -2, refusedInBlock, (*connection).runPubSub)
	addTopicCommand := func(kind pubsub.Kind, verb string, arity, lastKey int, run func(*connection, pubsub.Kind, [][]byte) error) {
		added := add(topicKinds[kind].prefix+verb, arity, refusedInBlock, func(c *connection, arguments [][]byte) error { return run(c, kind, arguments) })
		if added.runsWhileSubscribed = verb != "publish"; kind == pubsub.Kind_KIND_SHARD_CHANNEL {
			added.FirstKey, added.LastKey, added.KeyStep = 1, lastKey, 1
		}
	}
	for kind := range pubsub.Kind(len(topicKinds)) {
		addTopicCommand(kind, "subscribe", -2, -1, (*connection).runSubscribe)
		addTopicCommand(kind, "unsubscribe", -1, -1, (*connection).runUnsubscribe)
		if kind != pubsub.Kind_KIND_PATTERN {
			addTopicCommand(kind, "publish", 3, 1, (*connection).runPublish)
		}
	}
	for _, name := range []string{"ping", "quit", "reset"} {
		localCommandsByName[name].runsWhileSubscribed = true
	}
}

func (c *connection) replyOK() error {
	c.replies = resp.AppendOK(c.replies)
	return nil
}

func newSubcommandError(name string, arguments [][]byte) error {
	return command.Errorf("ERR unknown subcommand or wrong number of arguments for '%s %.128s'", name, arguments[0])
}

func (c *connection) runPing(arguments [][]byte) error {
	switch {
	case len(arguments) > 1:
		return command.NewArityError("ping")
	case c.isInSubscribedMode():
		c.replies = resp.AppendStrings(c.replies, "pong", string(slices.Concat(arguments...)))
	case len(arguments) == 1:
		return c.runEcho(arguments)
	default:
		c.replies = resp.AppendSimple(c.replies, "PONG")
	}
	return nil
}

func (c *connection) runEcho(arguments [][]byte) error {
	c.replies = resp.AppendBulk(c.replies, arguments[0])
	return nil
}

func (c *connection) runSelect(arguments [][]byte) error {
	if string(arguments[0]) != "0" {
		return command.Errorf("ERR DB index is out of range: got %.32q, and only database 0 exists", arguments[0])
	}
	return c.replyOK()
}

func (c *connection) runReadMode([][]byte) error { return c.replyOK() }

func (c *connection) runQuit([][]byte) error {
	c.isClosing = true
	return c.replyOK()
}

func (c *connection) runReset([][]byte) error {
	c.resetSession()
	c.replies = resp.AppendSimple(c.replies, "RESET")
	return nil
}

// authenticate accepts the user "default". Without a configured password, that user has any password, as in Redis.
func (c *connection) authenticate(user, password []byte) error {
	matches := c.server.config.CheckPassword == nil || c.server.config.CheckPassword(password)
	if !matches || string(user) != "default" {
		return command.Error("WRONGPASS invalid username-password pair or user is disabled.")
	}
	c.isAuthenticated = true
	return nil
}

func (c *connection) runAuth(arguments [][]byte) error {
	if len(arguments) > 2 {
		return command.ErrSyntax
	}
	if len(arguments) == 1 {
		if c.server.config.CheckPassword == nil {
			return command.Error("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
		}
		arguments = [][]byte{[]byte("default"), arguments[0]}
	}
	if err := c.authenticate(arguments[0], arguments[1]); err != nil {
		return err
	}
	return c.replyOK()
}

func (c *connection) runHello(arguments [][]byte) error {
	protocol := c.protocol
	if len(arguments) > 0 {
		version, err := strconv.Atoi(string(arguments[0]))
		if err != nil {
			return command.Error("ERR Protocol version is not an integer or out of range")
		}
		if version != int(resp.RESP2) && version != int(resp.RESP3) {
			return command.Error("NOPROTO unsupported protocol version")
		}
		protocol, arguments = resp.Protocol(version), arguments[1:]
	}
	if protocol != c.protocol && c.subscriptions.hasTopics() {
		return command.Error("ERR HELLO cannot change the protocol of a connection with subscriptions")
	}
	name, err := c.applyHelloOptions(arguments)
	if err != nil {
		return err
	}
	if !c.isAuthenticated {
		return command.Error("NOAUTH HELLO must be called with the client already authenticated, or with the option AUTH <user> <password>")
	}
	if err := c.setName(name); err != nil {
		return err
	}
	c.protocol = protocol
	c.replyHello()
	return nil
}

// applyHelloOptions authenticates if the options say so, and returns the connection's next name.
func (c *connection) applyHelloOptions(options [][]byte) (name []byte, err error) {
	name = []byte(c.name)
	for len(options) > 0 && err == nil {
		switch {
		case command.IsKeyword(options[0], "auth") && len(options) > 2:
			err, options = c.authenticate(options[1], options[2]), options[3:]
		case command.IsKeyword(options[0], "setname") && len(options) > 1:
			name, options = options[1], options[2:]
		default:
			err = command.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return name, err
}

func (c *connection) replyHello() {
	reply := c.protocol.AppendMap(c.replies, 7)
	for _, text := range []string{"server", "sunkv", "version", compatibleVersion, "proto"} {
		reply = resp.AppendBulk(reply, text)
	}
	reply = resp.AppendInteger(reply, int64(c.protocol))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), c.id)
	for _, text := range []string{"mode", "cluster", "role", "master", "modules"} {
		reply = resp.AppendBulk(reply, text)
	}
	c.replies = resp.AppendArray(reply, 0)
}

func (c *connection) setName(name []byte) error {
	if len(name) > command.MaxKeyBytes || slices.ContainsFunc(name, func(character byte) bool { return character <= ' ' || character > '~' }) {
		return command.Errorf("ERR Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", command.MaxKeyBytes)
	}
	c.name = string(name)
	return nil
}

func (c *connection) runClient(arguments [][]byte) error {
	switch subcommand := arguments[0]; {
	case isSubcommand(arguments, "id", 0):
		c.replies = resp.AppendInteger(c.replies, c.id)
	case isSubcommand(arguments, "getname", 0) && c.name == "":
		c.replies = c.protocol.AppendNull(c.replies)
	case isSubcommand(arguments, "getname", 0):
		c.replies = resp.AppendBulk(c.replies, c.name)
	case isSubcommand(arguments, "setname", 1):
		if err := c.setName(arguments[1]); err != nil {
			return err
		}
		return c.replyOK()
	case isSubcommand(arguments, "setinfo", 2):
		if command.IsKeyword(arguments[1], "lib-name") {
			c.sharingLibrary = findSharedConnectionLibrary(arguments[2])
		}
		return c.replyOK()
	case isSubcommand(arguments, "publisher", 2):
		return c.setPublisher(arguments[1], arguments[2])
	case command.IsKeyword(subcommand, "tracking"):
		return c.runClientTracking(arguments)
	case command.IsKeyword(subcommand, "caching"):
		c.transaction.expectsCaching = true
		return errCachingUnsupported
	default:
		return newSubcommandError("client", arguments)
	}
	return nil
}

const errCachingUnsupported = command.Error("ERR client-side caching is not supported")

// runClientTracking accepts the two forms that track no key. Some clients cannot connect without TRACKING ON OPTIN.
func (c *connection) runClientTracking(arguments [][]byte) error {
	options := arguments[1:]
	if isSubcommand(options, "off", 0) || isSubcommand(options, "on", 1) && command.IsKeyword(options[1], "optin") {
		return c.replyOK()
	}
	return errCachingUnsupported
}

// isSubcommand reports whether arguments are the keyword name and operandCount more.
func isSubcommand(arguments [][]byte, name string, operandCount int) bool {
	return len(arguments) == operandCount+1 && command.IsKeyword(arguments[0], name)
}
