package acl

import (
	"slices"
	"strings"

	"sunkv/internal/redis/spec"
)

// Categories lists Valkey's categories. Some have no command here. Callers must not modify it.
var Categories = strings.Fields(`keyspace read write set sortedset list hash string bitmap hyperloglog geo stream pubsub admin fast slow
	blocking dangerous connection transaction scripting`)

// categorySet has one bit for each element of Categories.
type categorySet uint32

func parseCategories(names string) (set categorySet) {
	for name := range strings.FieldsSeq(names) {
		set |= 1 << slices.Index(Categories, name)
	}
	return set
}

// listedCategories holds the commands and subcommands whose categories do not follow from spec.Commands.
var listedCategories = indexCategories(map[string]string{
	"fast connection":                 "auth hello quit reset ping echo select readonly readwrite",
	"slow connection":                 "client command",
	"slow connection admin dangerous": "client|list client|kill",
	"slow admin dangerous":            "acl slowlog",
	"slow":                            "cluster acl|whoami acl|cat acl|genpass",
	"fast":                            "time",
	"fast transaction":                "multi discard watch unwatch once",
	"fast transaction read":           "require",
	"slow dangerous":                  "info",
	"slow transaction":                "exec",
	"slow scripting":                  "script eval evalsha eval_ro evalsha_ro",
	"fast pubsub":                     "publish spublish",
	"slow pubsub":                     "pubsub subscribe ssubscribe psubscribe unsubscribe sunsubscribe punsubscribe",
	"slow read stream blocking":       "xtail",
	"fast read stream":                "xuntail",
})

func indexCategories(commandsByCategories map[string]string) map[string]categorySet {
	index := make(map[string]categorySet)
	for _, command := range spec.Commands {
		index[command.Name] = deriveCategories(command)
	}
	for categories, names := range commandsByCategories {
		for name := range strings.FieldsSeq(names) {
			index[name] = parseCategories(categories)
		}
	}
	return index
}

func newNameSet(names string) map[string]bool {
	set := make(map[string]bool)
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}

var (
	fastCommands = newNameSet(`dbsize unlink exists type renamenx expire pexpire expireat pexpireat ttl pttl expiretime pexpiretime persist
		get mget setnx getset getdel getex delifeq incr decr incrby decrby incrbyfloat append strlen
		hset hmset hsetnx hget hmget hlen hexists hstrlen hdel hincrby hincrbyfloat hexpire hpexpire hexpireat hpexpireat httl hpttl
		hexpiretime hpexpiretime hpersist hsetex hgetex hgetdel xadd xlen xdel xack xclaim xautoclaim xsetid
		sadd srem sismember smismember scard smove spop lpush rpush lpushx rpushx lpop rpop llen
		zadd zincrby zrem zcard zscore zmscore zrank zrevrank zpopmin zpopmax bzpopmin bzpopmax zcount zlexcount`)
	// typePrefixes gives the category of a command's data type. The first matching row applies.
	typePrefixes = []struct{ category, prefixes string }{
		{"string", "get set mget mset psetex delifeq incr decr append strlen"},
		{"keyspace", "scan dbsize del unlink exists type rename expire pexpire ttl pttl persist"},
		{"hash", "h"}, {"stream", "x"}, {"set", "s"}, {"sortedset", "z bz"}, {"list", "l rp bl br"},
	}
	adminCategories, blockingCategory = parseCategories("slow admin dangerous"), parseCategories("blocking")
)

func deriveCategories(command *spec.Command) categorySet {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(command.Name, prefix) }
	access, speed := "read", "slow"
	if command.Write {
		access = "write"
	}
	if fastCommands[command.Name] {
		speed = "fast"
	}
	set := parseCategories(access) | parseCategories(speed)
	if command.MayBlock() {
		set |= blockingCategory
	}
	for _, row := range typePrefixes {
		if slices.ContainsFunc(strings.Fields(row.prefixes), hasPrefix) {
			return set | parseCategories(row.category)
		}
	}
	return set
}

// findCategories takes COMMAND or COMMAND|SUBCOMMAND. A command that is neither listed nor in spec.Commands is administrative.
func findCategories(fullName string) categorySet {
	if set, found := listedCategories[fullName]; found {
		return set
	}
	if name, _, hasSubcommand := strings.Cut(fullName, "|"); hasSubcommand {
		return findCategories(name)
	}
	return adminCategories
}

// HasCategory reports whether a command is in category, which is an element of Categories.
func HasCategory(fullName, category string) bool {
	return findCategories(fullName)&parseCategories(category) != 0
}

// MayWait reports whether a command can block or subscribe.
func MayWait(name string) bool {
	return findCategories(name)&blockingCategory != 0 || name == "subscribe" || name == "psubscribe" || name == "ssubscribe"
}
