package server

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

func runInfo(c *connection, requested [][]byte) error {
	server, self := c.server, c.server.config.Topology.Self()
	sections := []struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:sunkv\nsunkv_version:%s\nredis_mode:cluster\nnode_name:%s\nregion:%s\nuptime_in_seconds:%.0f\n",
			compatibleVersion, server.config.Version, self.Name, self.Region, server.config.Clock.Now().Sub(server.startTime).Seconds())},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\nbuffered_bytes:%d\n",
			server.ConnectionCount(), server.config.MaxConnections, server.BufferedBytes())},
		{"Persistence", "loading:0\n"},
		{"Replication", "role:master\n"},
		{"Cluster", "cluster_enabled:1\n"},
	}
	isRequested := func(names ...string) bool {
		return slices.ContainsFunc(requested, func(name []byte) bool { return slices.Contains(names, strings.ToLower(string(name))) })
	}
	var texts []string
	for _, section := range sections {
		if len(requested) == 0 || isRequested(strings.ToLower(section.name), "all", "default", "everything") {
			texts = append(texts, "# "+section.name+"\n"+section.fields)
		}
	}
	// This section waits for the event loop, so it must be named.
	if isRequested("isolation") {
		flag := 0
		if server.config.IsIsolated != nil && server.config.IsIsolated() {
			flag = 1
		}
		texts = append(texts, fmt.Sprintf("# Isolation\nisolated:%d\n", flag))
	}
	c.replies = resp.AppendBulk(c.replies, strings.ReplaceAll(strings.Join(texts, "\n"), "\n", "\r\n"))
	return nil
}

func listAllSpecs() []*command.Spec {
	specs := slices.Clone(command.ListSpecs())
	for _, local := range localCommands {
		specs = append(specs, &local.Spec)
	}
	return specs
}

func findAnySpec(name []byte) *command.Spec {
	if local := spec.FindByName(localCommandsByName, name); local != nil {
		return &local.Spec
	}
	return command.FindSpec(name)
}

func runCommand(c *connection, arguments [][]byte) error {
	specs := listAllSpecs()
	switch {
	case len(arguments) == 0 || command.IsSubcommand(arguments, "info", 0):
		c.replies = appendSpecs(c.replies, c.session.protocol, specs)
	case spec.IsKeyword(arguments[0], "info") && len(arguments) <= 1+len(specs):
		specs = specs[:0]
		for _, name := range arguments[1:] {
			specs = append(specs, findAnySpec(name))
		}
		c.replies = appendSpecs(c.replies, c.session.protocol, specs)
	case command.IsSubcommand(arguments, "count", 0):
		c.replies = resp.AppendInteger(c.replies, int64(len(specs)))
	case command.IsSubcommand(arguments, "list", 0):
		c.replies = resp.AppendArray(c.replies, len(specs))
		for _, commandSpec := range specs {
			c.replies = resp.AppendBulk(c.replies, commandSpec.Name)
		}
	case spec.IsKeyword(arguments[0], "getkeys") && len(arguments) > 1:
		return runGetKeys(c, arguments[1:])
	default:
		return command.NewSubcommandError("command", arguments)
	}
	return nil
}

// replySpecs uses the format of Redis 7, with empty lists of categories, tips, key specifications and subcommands.
func appendSpecs(buffer []byte, protocol resp.Protocol, specs []*command.Spec) []byte {
	reply := resp.AppendArray(buffer, len(specs))
	for _, commandSpec := range specs {
		if commandSpec == nil {
			reply = protocol.AppendNull(reply)
			continue
		}
		reply = resp.AppendInteger(resp.AppendBulk(resp.AppendArray(reply, 10), commandSpec.Name), int64(commandSpec.Arity))
		flags := listFlags(commandSpec)
		reply = resp.AppendArray(reply, len(flags))
		for _, flag := range flags {
			reply = resp.AppendSimple(reply, flag)
		}
		for _, index := range []int{commandSpec.FirstKey, commandSpec.LastKey, commandSpec.KeyStep} {
			reply = resp.AppendInteger(reply, int64(index))
		}
		for range 4 {
			reply = resp.AppendArray(reply, 0)
		}
	}
	return reply
}

func listFlags(commandSpec *command.Spec) []string {
	if localCommandsByName[commandSpec.Name] != nil {
		return []string{"fast"}
	}
	flags := []string{"readonly"}
	if commandSpec.Write {
		flags[0] = "write"
	}
	if commandSpec.MayBlock() {
		flags = append(flags, "blocking")
	}
	if commandSpec.HasKeyCount() || commandSpec.MayBlock() && commandSpec.FirstKey == 0 {
		flags = append(flags, "movablekeys")
	}
	return flags
}

func runGetKeys(c *connection, words [][]byte) error {
	commandSpec := findAnySpec(words[0])
	if commandSpec == nil {
		return spec.Error("ERR Invalid command specified")
	}
	if !commandSpec.AcceptsCount(len(words)) {
		return spec.Error("ERR Invalid number of arguments specified for command")
	}
	keys, step, err := commandSpec.FindKeys(words)
	if err != nil {
		return spec.Error("ERR Invalid arguments specified for command")
	}
	if len(keys) == 0 {
		return spec.Error("ERR The command has no key arguments")
	}
	c.replies = resp.AppendArray(c.replies, (len(keys)+step-1)/step)
	for index := 0; index < len(keys); index += step {
		c.replies = resp.AppendBulk(c.replies, keys[index])
	}
	return nil
}
