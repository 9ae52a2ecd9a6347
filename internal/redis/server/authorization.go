package server

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"sunkv/internal/kv"
	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/spec"
)

const (
	errRevokedInBlock    = spec.Error("NOPERM ACLs rules changed between the moment the transaction was accumulated and the EXEC call.")
	errWatchCreatesShard = spec.Error("NOPERM WATCH would create the shard of its keys, which needs write access to one of them")
	errUserChange        = spec.Error("ERR a connection with subscriptions or XTAIL cannot change its user: send RESET first")
)

var (
	errUsersUnknown  = errors.New("this node does not know the users yet, because it has not joined a cluster")
	errRevoked       = errors.New("the connection is closing, because its user's permissions may have changed")
	errUsersOutdated = fmt.Errorf("%w: this node is cut off from the cluster, so its users may be outdated", kv.ErrUnavailable)
)

// sessionCommands access no data, and a refusal would leave the connection in another state than its client assumes.
var sessionCommands = []string{"auth", "hello", "quit", "reset", "multi", "exec", "discard", "unwatch"}

// authorize returns the error reply to a command that the session's account, which is not nil, may not run.
func (c *connection) authorize(command *spec.Command, words [][]byte) error {
	current := c.session.account
	if !command.AcceptsCount(len(words)) {
		return spec.NewArityError(command.Name)
	}
	// Grants are stored before the user is loaded, so a concurrent change either revokes them or decides this command.
	if !c.hasPushes() {
		c.session.waitGrant.Store(nil)
	}
	if acl.MayWait(command.Name) && c.session.waitGrant.Load() == nil {
		c.session.waitGrant.Store(current.newGrant())
	}
	if c.transaction.isOpen && c.transaction.grant == nil {
		c.transaction.grant = current.newGrant()
	}
	if current.isDeleted.Load() {
		c.isClosing = true
		return errNoAuth
	}
	if c.closeIfRevoked() {
		return c.backend.Failures.Refuse(fmt.Errorf("%w: %w", kv.ErrUnavailable, errRevoked))
	}
	c.session.setUser(current.user.Load())
	decision := c.session.user.Check(command, words)
	var err error
	switch {
	case c.server.config.Users.AreUsersOutdated() && !slices.Contains(sessionCommands, command.Name):
		err = c.backend.Failures.Refuse(errUsersOutdated)
	case decision.Reason == acl.Allowed:
		return nil
	default:
		c.recordDenial("command_denied", denial{decision.Reason.String(), c.describeContext(), decision.Object, current.name})
		err = spec.Error("NOPERM " + decision.Describe(current.name, false))
	}
	if command.Name == "watch" && !c.transaction.isOpen {
		c.transaction.discardWatches(err)
	}
	return err
}

// closeIfRevoked reports whether the socket is revoked. The current command is then the last, and needs no reply.
func (c *connection) closeIfRevoked() bool {
	isRevoked := c.socket.isRevoked.Load()
	c.isClosing = c.isClosing || isRevoked
	return isRevoked
}

var loadCommandNames = sync.OnceValue(listCommandNames)

// mayWriteAny reports whether the connection's user may write one of keys.
func (c *connection) mayWriteAny(keys [][]byte) bool {
	return c.session.account == nil || slices.ContainsFunc(keys, func(key []byte) bool { return c.session.account.user.Load().MayWrite(key, loadCommandNames()) })
}

// hasPushes reports whether the connection can receive data between its commands.
func (c *connection) hasPushes() bool { return c.subscriptions.HasTopics() || c.session.hasUsedTails }

// authenticate changes the session's user. Without a configured password, the default user has any password, as in Redis.
func (c *connection) authenticate(name, password []byte) error {
	var next *account
	var isAccepted bool
	if string(name) == acl.DefaultUserName {
		isAccepted = c.server.config.CheckPassword == nil || c.server.config.CheckPassword(password)
	} else if users := c.server.config.Users; users != nil && !users.KnowsUsers() {
		return c.backend.Failures.Record(failure.TryAgain, errUsersUnknown)
	} else if users != nil && !c.server.waitForCurrentUsers() {
		return c.backend.Failures.Record(failure.TryAgain, errUsersOutdated)
	} else if next = c.server.loadAccounts()[string(name)]; next != nil {
		isAccepted = next.user.Load().AcceptsPassword(password)
	}
	switch {
	case !isAccepted:
		c.recordDenial("login_failed", denial{"auth", c.describeContext(), "AUTH", string(name)})
		return spec.Error("WRONGPASS invalid username-password pair or user is disabled.")
	case next != c.session.account && c.hasPushes():
		return errUserChange
	case next != c.session.account:
		c.session.waitGrant.Store(nil)
	}
	c.session.account, c.session.isAuthenticated = next, true
	c.session.setUser(nil)
	return nil
}

// describeContext returns denial.context for the connection's current command.
func (c *connection) describeContext() string {
	if c.transaction.isOpen {
		return "multi"
	}
	return "toplevel"
}

// recordDenial adds denied to ACL LOG and the audit log. Any goroutine may call it.
func (c *connection) recordDenial(event string, denied denial) {
	denied.object, denied.userName = fmt.Sprintf("%.*s", acl.MaxLoggedBytes, denied.object), fmt.Sprintf("%.*s", acl.MaxLoggedBytes, denied.userName)
	address := c.socket.RemoteAddr().String()
	c.server.denials.add(denied, fmt.Sprintf("id=%d addr=%s", c.session.id, address), c.backend.Clock.Now())
	c.server.audit.RecordRefusal(event, "port", "client", "user", denied.userName, "address", address,
		"reason", denied.reason, "context", denied.context, "object", denied.object)
}
