// Package acl parses and evaluates the rules of Valkey's access control lists. It does no I/O. Replicas evaluate rules for
// scripts, so the decision on an existing command is part of the stored format.
package acl

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"

	"sunkv/internal/redis/spec"
)

const (
	// DefaultUserName is the user of the client password, which has all permissions.
	DefaultUserName = "default"
	// maxRuleBytes limits a user's encoded rules, which the log entry of each of its scripts repeats.
	maxRuleBytes = 8 << 10
	maxNameBytes = 128
)

// User holds credentials and permissions. It is immutable.
type User struct {
	IsEnabled, AcceptsAnyPassword bool
	// IsBackground keeps the user's requests from counting as demand.
	IsBackground bool
	// PasswordHashes are SHA-256 hashes in hexadecimal.
	PasswordHashes []string
	// selectors starts with the root selector.
	selectors []*selector
	// permissions is the result of EncodedPermissions.
	permissions []byte
}

// ValidateName returns the error reply for a name that no stored user can have.
func ValidateName(name string) error {
	switch {
	case name == DefaultUserName:
		return spec.Error("ERR The 'default' user cannot be changed: it has all permissions, and its passwords are in the file client-password")
	case name == "" || strings.ContainsAny(name, separators):
		return spec.Error("ERR Usernames can't contain spaces or null characters")
	}
	return spec.CheckLength("user name", len(name), maxNameBytes)
}

// Decode parses the result of Encode or EncodedPermissions. The empty string is a new user.
func Decode(encoded string) (*User, error) { return ApplyRules(encoded, nil, nil) }

// ApplyRules returns the user that results from the rules of ACL SETUSER, which may name the commands in commandNames.
func ApplyRules(encoded string, arguments, commandNames []string) (*User, error) {
	user := &User{selectors: []*selector{{}}}
	for rule := range strings.Lines(encoded) {
		if err := user.applyRule(strings.TrimSuffix(rule, "\n"), nil); err != nil {
			return nil, spec.Errorf("ERR invalid stored ACL rule: %v", err)
		}
	}
	if err := spec.CheckLength("list of ACL rules", len(strings.Join(arguments, " ")), maxRuleBytes); err != nil {
		return nil, err
	}
	for index := 0; index < len(arguments); index++ {
		rule := arguments[index]
		if strings.HasPrefix(rule, "(") {
			wordCount := countSelectorWords(arguments[index:])
			if wordCount == 0 {
				return nil, spec.Errorf("ERR Unmatched parenthesis in acl selector starting at '%s'.", rule)
			}
			rule, index = strings.Join(arguments[index:index+wordCount], " "), index+wordCount-1
		}
		if err := user.applyRule(rule, commandNames); err != nil {
			return nil, spec.Errorf("ERR Error in ACL SETUSER modifier '%s': %v", rule, err)
		}
	}
	user.permissions = []byte(strings.Join(user.listPermissionRules(), "\n"))
	if len(arguments) == 0 {
		return user, nil
	}
	return user, spec.CheckLength("list of ACL rules", len(user.Encode()), maxRuleBytes)
}

// countSelectorWords returns the length of the selector that starts words, or 0 if it has no end. A pattern can end with
// ")" too, so a command rule with that suffix, which is invalid outside a selector, takes precedence.
func countSelectorWords(words []string) (count int) {
	for index, word := range words {
		if count > 0 && strings.HasPrefix(word, "(") {
			break
		}
		if !strings.HasSuffix(word, ")") {
			continue
		}
		if word[0] == '+' || word[0] == '-' {
			return index + 1
		}
		count = cmp.Or(count, index+1)
	}
	return count
}

func (u *User) applyRule(rule string, commandNames []string) error {
	switch keyword := strings.ToLower(rule); {
	case rule == "" || keyword == "sanitize-payload" || keyword == "skip-sanitize-payload": // These concern only RESTORE.
	case keyword == "on" || keyword == "off":
		u.IsEnabled = keyword == "on"
	case keyword == "demand-on" || keyword == "demand-off":
		u.IsBackground = keyword == "demand-off"
	case keyword == "nopass" || keyword == "resetpass":
		u.AcceptsAnyPassword, u.PasswordHashes = keyword == "nopass", nil
	case keyword == "reset":
		*u = User{selectors: []*selector{{}}}
	case keyword == "clearselectors":
		u.selectors = u.selectors[:1]
	case rule[0] == '>' || rule[0] == '<':
		return u.changePassword(hashPassword([]byte(rule[1:])), rule[0] == '>')
	case rule[0] == '#' || rule[0] == '!':
		return u.changePassword(rule[1:], rule[0] == '#')
	case rule[0] == '(' && strings.HasSuffix(rule, ")"):
		return u.addSelector(rule[1:len(rule)-1], commandNames)
	default:
		return u.selectors[0].applyRule(rule, commandNames)
	}
	return nil
}

// addSelector ignores a duplicate, so that a change can be repeated.
func (u *User) addSelector(rules string, commandNames []string) error {
	added := new(selector)
	for rule := range strings.FieldsFuncSeq(rules, func(character rune) bool { return character == ' ' }) {
		if err := added.applyRule(rule, commandNames); err != nil {
			return err
		}
	}
	formatted := added.formatRules()
	if !slices.ContainsFunc(u.selectors[1:], func(other *selector) bool { return other.formatRules() == formatted }) {
		u.selectors = append(u.selectors, added)
	}
	return nil
}

func hashPassword(password []byte) string {
	hash := sha256.Sum256(password)
	return hex.EncodeToString(hash[:])
}

func (u *User) changePassword(hash string, isAdded bool) error {
	switch index := slices.Index(u.PasswordHashes, hash); {
	case len(hash) != 2*sha256.Size || strings.Trim(hash, "0123456789abcdef") != "":
		return spec.Error("The password hash must be exactly 64 characters and contain only lowercase hexadecimal characters")
	case !isAdded && index < 0:
		return spec.Error("The password you are trying to remove from the user does not exist")
	case !isAdded:
		u.PasswordHashes = slices.Delete(u.PasswordHashes, index, index+1)
	case index < 0:
		u.PasswordHashes, u.AcceptsAnyPassword = append(u.PasswordHashes, hash), false
	}
	return nil
}

// AcceptsPassword reports whether the user can authenticate with password.
func (u *User) AcceptsPassword(password []byte) bool {
	received, matchCount := []byte(hashPassword(password)), 0
	for _, expected := range u.PasswordHashes {
		matchCount += subtle.ConstantTimeCompare([]byte(expected), received)
	}
	return u.IsEnabled && (u.AcceptsAnyPassword || matchCount > 0)
}

// ListFlags returns the flags in the reply to ACL GETUSER.
func (u *User) ListFlags() []string {
	flags := []string{"off"}
	if u.IsEnabled {
		flags[0] = "on"
	}
	if u.AcceptsAnyPassword {
		flags = append(flags, "nopass")
	}
	if u.IsBackground {
		flags = append(flags, "demand-off")
	}
	return flags
}

// DescribeSelectors returns the root selector, and then the others.
func (u *User) DescribeSelectors() (descriptions []SelectorDescription) {
	for _, described := range u.selectors {
		descriptions = append(descriptions, described.describe())
	}
	return descriptions
}

func (u *User) listPermissionRules() []string {
	rules := strings.Split(u.selectors[0].formatRules(), " ")
	for _, other := range u.selectors[1:] {
		rules = append(rules, "("+other.formatRules()+")")
	}
	return rules
}

// Encode returns the rules that create the user, one on each line. It has hashes instead of passwords.
func (u *User) Encode() string {
	rules := u.ListFlags()
	for _, hash := range u.PasswordHashes {
		rules = append(rules, "#"+hash)
	}
	return strings.Join(append(rules, string(u.permissions)), "\n")
}

// EncodedPermissions is Encode without flags and passwords. Callers must not modify it.
func (u *User) EncodedPermissions() []byte {
	return u.permissions
}

// Includes reports whether u has every permission of other. It compares patterns as text, so it can wrongly report false.
func (u *User) Includes(other *User) bool {
	return slices.Equal(u.permissions, other.permissions) || !slices.ContainsFunc(other.selectors, func(required *selector) bool {
		return !slices.ContainsFunc(u.selectors, func(own *selector) bool { return own.includes(required) })
	})
}

// NewDefaultUser returns an enabled user with all permissions.
func NewDefaultUser(acceptsAnyPassword bool) *User {
	user, _ := Decode("on\n~*\n&*\n+@all") // These rules are valid.
	user.AcceptsAnyPassword = acceptsAnyPassword
	return user
}

// AreValidRules reports whether a new user would accept rules, apart from those that remove a password. An invalid rule can be a password.
func AreValidRules(rules, commandNames []string) bool {
	_, err := ApplyRules("", slices.DeleteFunc(slices.Clone(rules), func(rule string) bool { return strings.IndexAny(rule, "<!") == 0 }), commandNames)
	return err == nil
}

// RedactRules joins valid rules, without their passwords and hashes.
func RedactRules(rules []string) string {
	rules = slices.Clone(rules)
	for index, rule := range rules {
		if strings.IndexAny(rule, "><#!") == 0 {
			rules[index] = rule[:1] + "(redacted)"
		}
	}
	return strings.Join(rules, " ")
}
