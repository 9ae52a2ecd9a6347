package acl

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/redis/glob"
	"sunkv/internal/redis/spec"
)

// Reason is the kind of permission that a user lacks. Among selectors, the highest one is reported.
type Reason uint8

// The values of Reason.
const (
	Allowed Reason = iota
	DeniedCommand
	DeniedKey
	DeniedChannel
)

func (r Reason) String() string { return [...]string{"", "command", "key", "channel"}[r] }

// Decision is the result of Check.
type Decision struct {
	Reason Reason
	// Object is the denied command, key or channel.
	Object string
	// StepCount is the number of pattern bytes that were examined.
	StepCount int
}

// Describe returns Valkey's message for a denial. It names a key or channel only if isVerbose is set.
func (d Decision) Describe(userName string, isVerbose bool) string {
	switch {
	case d.Reason == DeniedCommand:
		return fmt.Sprintf("User %s has no permissions to run the '%s' command", userName, d.Object)
	case isVerbose:
		return fmt.Sprintf("User %s has no permissions to access the '%s' %v", userName, d.Object, d.Reason)
	}
	return fmt.Sprintf("No permissions to access a %v", d.Reason)
}

// MaxLoggedBytes limits the user name and the Object in the record of a denial.
const MaxLoggedBytes = 128

// maxSubcommandBytes exceeds the length of every subcommand.
const maxSubcommandBytes = 32

// maxStepCount bounds the time of the patterns for one command. Further patterns do not match.
const maxStepCount = 1 << 28

// unrestrictedCommands authenticate, or end a MULTI block.
var unrestrictedCommands = newNameSet("auth hello quit reset exec discard")

// Check decides whether the user may run a command. words starts with the command's name, and satisfies its arity.
func (u *User) Check(command *spec.Command, words [][]byte) (decision Decision) {
	fullName := command.Name
	if unrestrictedCommands[fullName] {
		return decision
	}
	if len(words) > 1 && subcommandsByContainer[fullName] != nil {
		fullName += "|" + strings.ToLower(string(words[1][:min(len(words[1]), maxSubcommandBytes)]))
	}
	for _, candidate := range u.selectors {
		m := matcher{selector: candidate, stepCount: decision.StepCount}
		reason, object := DeniedCommand, fullName
		if candidate.allowsCommand(fullName) {
			reason, object = m.checkArguments(command, words)
		}
		decision.StepCount = m.stepCount + len(candidate.commandRules)
		if reason == Allowed {
			return Decision{StepCount: decision.StepCount}
		} else if reason > decision.Reason {
			decision.Reason, decision.Object = reason, object
		}
	}
	return decision
}

// matcher compares keys and channels with the patterns of a selector.
type matcher struct {
	*selector
	stepCount int
}

func (m *matcher) checkArguments(command *spec.Command, words [][]byte) (Reason, string) {
	switch command.Name {
	case "publish", "spublish":
		return m.checkChannels(words[1:2], false)
	case "subscribe", "ssubscribe", "psubscribe":
		return m.checkChannels(words[1:], command.Name == "psubscribe")
	case "sunsubscribe":
		return Allowed, ""
	case "xtail":
		command, words = spec.FindCommand([]byte("xread")), words[1:]
	}
	if command.ReadsAllKeys() {
		return m.checkShard(command, words[1:])
	}
	keys, step, err := command.FindKeys(words)
	// With an error, the command fails before it uses a key.
	for index := 0; index < len(keys) && err == nil; index += step {
		if !m.allowsKey(keys[index], findKeyAccess(command, words, index), false) {
			return DeniedKey, string(keys[index])
		}
	}
	return Allowed, ""
}

// checkShard requires read access to {SHARD}*, or to exactly the pattern of SCAN.
func (m *matcher) checkShard(command *spec.Command, arguments [][]byte) (Reason, string) {
	tag, err := command.FindCoveredShard(arguments)
	key := "{" + string(tag) + "}*"
	if err != nil || m.allowsKey([]byte(key), readAccess, false) {
		return Allowed, ""
	}
	if command.Name == "scan" {
		if options, _ := spec.ParseScanOptions(arguments, "none"); options.HasPattern && m.allowsKey(options.Pattern, readAccess, true) {
			return Allowed, ""
		}
	}
	return DeniedKey, key
}

func (m *matcher) checkChannels(channels [][]byte, isLiteral bool) (Reason, string) {
	for _, channel := range channels {
		if !slices.ContainsFunc(m.channels, func(pattern string) bool { return m.matchPattern(pattern, channel, isLiteral) }) {
			return DeniedChannel, string(channel)
		}
	}
	return Allowed, ""
}

func (m *matcher) allowsKey(key []byte, access keyAccess, isLiteral bool) bool {
	return slices.ContainsFunc(m.keys, func(own keyPattern) bool {
		return own.access&access == access && m.matchPattern(own.pattern, key, isLiteral)
	})
}

func (m *matcher) matchPattern(pattern string, text []byte, isLiteral bool) bool {
	if pattern == "*" || isLiteral {
		return pattern == "*" || pattern == string(text)
	}
	if m.stepCount > maxStepCount || len(text) > spec.MaxKeyBytes {
		return false
	}
	isMatch, stepCount := glob.Match([]byte(pattern), text)
	m.stepCount += stepCount
	return isMatch
}

// writeOnlyCommands return no stored value. Any other write also needs read access.
var writeOnlyCommands = newNameSet(`once del unlink expire pexpire expireat pexpireat persist set mset msetnx setnx setex psetex append setrange
	hset hmset hsetnx hdel hexpire hpexpire hexpireat hpexpireat hpersist hsetex xadd xdel xtrim xack xgroup xsetid sadd srem
	lpush rpush lpushx rpushx lset linsert lrem ltrim zadd zrem zremrangebyrank zremrangebyscore zremrangebylex`)

func findKeyAccess(command *spec.Command, words [][]byte, keyIndex int) keyAccess {
	switch isStore := strings.HasSuffix(command.Name, "store"); {
	case !command.Write, isStore && keyIndex > 0:
		return readAccess
	case command.Name == "set" && slices.ContainsFunc(words[3:], func(option []byte) bool { return spec.IsKeyword(option, "get") }):
		return fullAccess
	case isStore, writeOnlyCommands[command.Name], command.LastKey == 2 && keyIndex == 1: // The last is the target of a move.
		return writeAccess
	}
	return fullAccess
}
