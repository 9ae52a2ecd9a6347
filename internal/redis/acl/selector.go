package acl

import (
	"slices"
	"strings"

	"sunkv/internal/redis/spec"
)

const (
	errSyntax         = spec.Error("Syntax error")
	errUnknownCommand = spec.Error("Unknown command or category name in ACL")
	// separators cannot be part of a name or a pattern.
	separators = " \t\n\v\f\r\x00"
)

// keyAccess is a set of the ways to use a key.
type keyAccess uint8

const (
	readAccess keyAccess = 1 << iota
	writeAccess
	fullAccess = readAccess | writeAccess
)

type keyPattern struct {
	pattern string
	access  keyAccess
}

var allKeys = keyPattern{"*", fullAccess}

// commandRule allows or denies target, which is @CATEGORY, COMMAND or COMMAND|SUBCOMMAND.
type commandRule struct {
	target    string
	category  categorySet
	isAllowed bool
}

// selector allows a command if it allows the name, all keys and all channels.
type selector struct {
	// allowsByDefault applies to a command that no element of commandRules matches. Otherwise the last match applies.
	allowsByDefault bool
	commandRules    []commandRule
	keys            []keyPattern
	channels        []string
}

func (s *selector) applyRule(rule string, commandNames []string) error {
	switch keyword := strings.ToLower(rule); {
	case rule == "" || strings.ContainsAny(rule, separators):
		return errSyntax
	case keyword == "allkeys" || rule == "~*":
		s.keys = []keyPattern{allKeys}
	case keyword == "resetkeys":
		s.keys = nil
	case keyword == "allchannels" || rule == "&*":
		s.channels = []string{"*"}
	case keyword == "resetchannels":
		s.channels = nil
	case keyword == "allcommands" || keyword == "+@all":
		s.allowsByDefault, s.commandRules = true, nil
	case keyword == "nocommands" || keyword == "-@all":
		s.allowsByDefault, s.commandRules = false, nil
	case rule[0] == '~' || rule[0] == '%':
		return s.addKeyPattern(rule)
	case rule[0] == '&' && slices.Contains(s.channels, "*"):
		return newRedundantPatternError("channels", "channels")
	case rule[0] == '&':
		if !slices.Contains(s.channels, rule[1:]) {
			s.channels = append(s.channels, rule[1:])
		}
	case rule[0] == '+' || rule[0] == '-':
		return s.addCommandRule(commandRule{target: keyword[1:], isAllowed: rule[0] == '+'}, commandNames)
	default:
		return errSyntax
	}
	return nil
}

func newRedundantPatternError(kind, elements string) error {
	return spec.Errorf("Adding a pattern after the * pattern (or the 'all%[1]s' flag) is not valid and does not have any effect. "+
		"Try 'reset%[1]s' to start with an empty list of %[2]s", kind, elements)
}

var accessByPrefix = map[string]keyAccess{"": fullAccess, "%R": readAccess, "%W": writeAccess, "%RW": fullAccess, "%WR": fullAccess}

func (s *selector) addKeyPattern(rule string) error {
	prefix, pattern, hasPattern := strings.Cut(rule, "~")
	access := accessByPrefix[strings.ToUpper(prefix)]
	switch index := slices.IndexFunc(s.keys, func(key keyPattern) bool { return key.pattern == pattern }); {
	case slices.Contains(s.keys, allKeys):
		return newRedundantPatternError("keys", "patterns")
	case access == 0 || !hasPattern:
		return errSyntax
	case index >= 0:
		s.keys[index].access |= access
	default:
		s.keys = append(s.keys, keyPattern{pattern, access})
	}
	if slices.Contains(s.keys, allKeys) {
		s.keys = []keyPattern{allKeys}
	}
	return nil
}

func (s *selector) addCommandRule(rule commandRule, commandNames []string) error {
	name, subcommand, hasSubcommand := strings.Cut(rule.target, "|")
	if category, isCategory := strings.CutPrefix(rule.target, "@"); isCategory && slices.Contains(Categories, category) {
		rule.category = parseCategories(category)
	} else if commandNames != nil && (!slices.Contains(commandNames, name) || hasSubcommand && !subcommandsByContainer[name][subcommand]) {
		return errUnknownCommand
	}
	s.commandRules = append(slices.DeleteFunc(s.commandRules, func(earlier commandRule) bool { return earlier.target == rule.target }), rule)
	return nil
}

func (s *selector) allowsCommand(fullName string) bool {
	if len(s.commandRules) == 0 {
		return s.allowsByDefault
	}
	name, _, _ := strings.Cut(fullName, "|")
	categories := findCategories(fullName)
	for _, rule := range slices.Backward(s.commandRules) {
		if rule.category&categories != 0 || rule.target == name || rule.target == fullName {
			return rule.isAllowed
		}
	}
	return s.allowsByDefault
}

// includes reports whether s has every command and pattern of other.
func (s *selector) includes(other *selector) bool {
	lacksCommand := func(name string) bool { return other.allowsCommand(name) && !s.allowsCommand(name) }
	for name := range listedCategories {
		if lacksCommand(name) {
			return false
		}
	}
	lacksKey := func(key keyPattern) bool {
		return !slices.ContainsFunc(s.keys, func(own keyPattern) bool {
			return own.access&key.access == key.access && (own.pattern == "*" || own.pattern == key.pattern)
		})
	}
	lacksChannel := func(channel string) bool {
		return !slices.Contains(s.channels, "*") && !slices.Contains(s.channels, channel)
	}
	lacksTarget := func(rule commandRule) bool { return lacksCommand(rule.target) }
	return !slices.ContainsFunc(other.keys, lacksKey) && !slices.ContainsFunc(other.channels, lacksChannel) &&
		!slices.ContainsFunc(slices.Concat(s.commandRules, other.commandRules), lacksTarget)
}

// SelectorDescription holds a selector's rules by kind, as in the reply to ACL GETUSER.
type SelectorDescription struct{ Commands, Keys, Channels string }

func (s *selector) describe() SelectorDescription {
	signs := map[bool]string{true: "+", false: "-"}
	commands := []string{signs[s.allowsByDefault] + "@all"}
	for _, rule := range s.commandRules {
		commands = append(commands, signs[rule.isAllowed]+rule.target)
	}
	var keys, channels []string
	for _, key := range s.keys {
		keys = append(keys, [...]string{readAccess: "%R~", writeAccess: "%W~", fullAccess: "~"}[key.access]+key.pattern)
	}
	for _, channel := range s.channels {
		channels = append(channels, "&"+channel)
	}
	return SelectorDescription{strings.Join(commands, " "), strings.Join(keys, " "), strings.Join(channels, " ")}
}

func (s *selector) formatRules() string {
	description, reset := s.describe(), "resetchannels"
	if description.Channels == "&*" {
		reset = ""
	}
	parts := []string{description.Keys, reset, description.Channels, description.Commands}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " ")
}
