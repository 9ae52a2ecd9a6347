package server

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sunkv/internal/kv"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

const defaultPasswordBits, maxPasswordBits = 256, 4096

var errWaitedInPipeline = fmt.Errorf("%w: it may have waited behind earlier commands until its deadline", kv.ErrUnavailable)

func runACL(c *connection, arguments [][]byte) error {
	switch subcommand, operands := arguments[0], arguments[1:]; {
	case command.IsSubcommand(arguments, "whoami", 0):
		c.replies = resp.AppendBulk(c.replies, c.session.account.userName())
	case command.IsSubcommand(arguments, "users", 0):
		c.replies = resp.AppendStrings(c.replies, slices.Sorted(maps.Keys(c.server.listUsers()))...)
	case command.IsSubcommand(arguments, "list", 0):
		var lines []string
		for name, user := range c.server.listUsers() {
			lines = append(lines, "user "+name+" "+strings.ReplaceAll(user.Encode(), "\n", " "))
		}
		slices.Sort(lines)
		c.replies = resp.AppendStrings(c.replies, lines...)
	case command.IsSubcommand(arguments, "getuser", 1):
		c.replies = appendUser(c.replies, c.session.protocol, c.server.listUsers()[string(operands[0])])
	case spec.IsKeyword(subcommand, "setuser") && len(operands) > 0:
		return runSetUser(c, string(operands[0]), convertToStrings(operands[1:]))
	case spec.IsKeyword(subcommand, "deluser") && len(operands) > 0:
		return runDeleteUsers(c, convertToStrings(operands))
	case spec.IsKeyword(subcommand, "dryrun") && len(operands) > 1:
		return runDryRun(c, string(operands[0]), operands[1:])
	case command.IsSubcommand(arguments, "cat", 0):
		c.replies = resp.AppendStrings(c.replies, acl.Categories...)
	case command.IsSubcommand(arguments, "cat", 1):
		return listCategory(c, strings.ToLower(string(operands[0])))
	case spec.IsKeyword(subcommand, "genpass") && len(operands) <= 1:
		return runGeneratePassword(c, operands)
	case spec.IsKeyword(subcommand, "log") && len(operands) <= 1:
		return runACLLog(c, operands)
	default:
		return command.NewSubcommandError("acl", arguments)
	}
	return nil
}

func convertToStrings(words [][]byte) (texts []string) {
	for _, word := range words {
		texts = append(texts, string(word))
	}
	return texts
}

func appendBulks(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = resp.AppendBulk(buffer, text)
	}
	return buffer
}

func listCommandNames() (names []string) {
	for _, commandSpec := range listAllSpecs() {
		names = append(names, commandSpec.Name)
	}
	return names
}

func listCategory(c *connection, category string) error {
	if !slices.Contains(acl.Categories, category) {
		return spec.Errorf("ERR Unknown category '%.128s'", category)
	}
	c.replies = resp.AppendStrings(c.replies, slices.DeleteFunc(listCommandNames(), func(name string) bool { return !acl.HasCategory(name, category) })...)
	return nil
}

// listUsers includes the default user, without its passwords.
func (s *Server) listUsers() map[string]*acl.User {
	users := map[string]*acl.User{acl.DefaultUserName: acl.NewDefaultUser(s.config.CheckPassword == nil)}
	for name, listed := range s.loadAccounts() {
		users[name] = listed.user.Load()
	}
	return users
}

func appendUser(buffer []byte, protocol resp.Protocol, user *acl.User) []byte {
	if user == nil {
		return protocol.AppendNull(buffer)
	}
	appendSelector := func(buffer []byte, selector acl.SelectorDescription) []byte {
		return appendBulks(buffer, "commands", selector.Commands, "keys", selector.Keys, "channels", selector.Channels)
	}
	selectors, flags := user.DescribeSelectors(), user.ListFlags()
	buffer = appendBulks(protocol.AppendSet(resp.AppendBulk(protocol.AppendMap(buffer, 6), "flags"), len(flags)), flags...)
	buffer = resp.AppendStrings(resp.AppendBulk(buffer, "passwords"), user.PasswordHashes...)
	buffer = resp.AppendArray(resp.AppendBulk(appendSelector(buffer, selectors[0]), "selectors"), len(selectors)-1)
	for _, selector := range selectors[1:] {
		buffer = appendSelector(protocol.AppendMap(buffer, 3), selector)
	}
	return buffer
}

// updateUsers commits an edit of the users in names, and returns the error reply.
func (c *connection) updateUsers(event string, names, rules []string, edit topology.UserEdit) error {
	for _, name := range names {
		if err := acl.ValidateName(name); err != nil {
			return err
		}
	}
	if c.server.config.Users == nil {
		return spec.Error("ERR this server stores no users")
	}
	c.WaitForEarlierCommands()
	if err := c.checkPause(&kv.Request{}); err != nil {
		return err
	}
	// The client may have moved to another node while this command waited behind a slow one, in the buffer or in the socket.
	// After a close, only a short connection or an unbroken series of changes shows that it has not.
	start := c.backend.Clock.Now()
	if c.backend.IsAtDeadline(c.computeDeadline()) || c.socket.IsClosed() && start.Sub(max(c.acceptTime, c.userUpdateTime)) >= c.backend.Deadline {
		return c.backend.Failures.Refuse(errWaitedInPipeline)
	}
	c.userUpdateTime = start
	err, outcome := c.server.config.Users.UpdateUsers(edit), "ok"
	if duration := c.backend.Clock.Now().Sub(start); duration >= c.backend.Deadline && c.socket.HasInput() {
		c.socket.recordPause(duration)
	}
	if _, isRefused := errors.AsType[spec.Error](err); isRefused {
		outcome, rules = "refused", nil // An invalid rule can be a password.
	} else if err != nil {
		if outcome, err = "unknown", c.backend.Failures.Record(failure.Unknown, err); !acl.AreValidRules(rules, listCommandNames()) {
			rules = nil
		}
	}
	c.server.audit.RecordAction(event, "user", c.session.account.userName(), "address", c.socket.RemoteAddr().String(),
		"target", strings.Join(names, " "), "rules", acl.RedactRules(rules), "outcome", outcome)
	c.server.loadAccounts()
	return err
}

func runSetUser(c *connection, name string, rules []string) error {
	commandNames := listCommandNames()
	err := c.updateUsers("acl_setuser", []string{name}, rules, func(rulesByName map[string]string) error {
		user, err := acl.ApplyRules(rulesByName[name], rules, commandNames)
		if err == nil {
			rulesByName[name] = user.Encode()
		}
		return err
	})
	return c.setReplies(resp.AppendOK(c.replies), err)
}

// maxDeletedUserCount limits the time of one ACL DELUSER on the event loop, and its audit record.
const maxDeletedUserCount = 1000

func runDeleteUsers(c *connection, names []string) error {
	if len(names) > maxDeletedUserCount {
		return spec.Errorf("ERR %d users exceed the limit of %d", len(names), maxDeletedUserCount)
	}
	deletedCount := 0
	err := c.updateUsers("acl_deluser", names, nil, func(rulesByName map[string]string) error {
		previousCount := len(rulesByName)
		for _, name := range names {
			delete(rulesByName, name)
		}
		deletedCount = max(deletedCount, previousCount-len(rulesByName))
		return nil
	})
	if err == nil {
		c.replies = resp.AppendInteger(c.replies, int64(deletedCount))
	}
	return err
}

func runDryRun(c *connection, name string, words [][]byte) error {
	user, commandSpec := c.server.listUsers()[name], findAnySpec(words[0])
	switch {
	case user == nil:
		return spec.Errorf("ERR User '%.128s' not found", name)
	case commandSpec == nil:
		return spec.Errorf("ERR Command '%.128s' not found", words[0])
	case !commandSpec.AcceptsCount(len(words)):
		return spec.NewArityError(commandSpec.Name)
	}
	if decision := user.Check(&commandSpec.Command, words); decision.Reason != acl.Allowed {
		c.replies = resp.AppendBulk(c.replies, decision.Describe(name, true))
		return nil
	}
	return c.replyOK()
}

func runGeneratePassword(c *connection, operands [][]byte) (err error) {
	bitCount := int64(defaultPasswordBits)
	if len(operands) > 0 {
		if bitCount, err = spec.ParseInteger(operands[0]); err != nil {
			return err
		}
	}
	if bitCount < 1 || bitCount > maxPasswordBits {
		return spec.Errorf("ERR ACL GENPASS argument must be the number of bits for the output password, a positive number up to %d", maxPasswordBits)
	}
	var random [maxPasswordBits / 8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	c.replies = resp.AppendBulk(c.replies, hex.EncodeToString(random[:])[:(bitCount+3)/4])
	return nil
}
