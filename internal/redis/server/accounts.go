package server

import (
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/redis/acl"
	"sunkv/internal/topology"
)

// UserStore holds the cluster's users. It is safe for concurrent use.
type UserStore interface {
	// UsersVersion changes whenever the result of ListUsers does.
	UsersVersion() uint64
	ListUsers() []topology.User
	// KnowsUsers reports whether ListUsers is that of a cluster. If so, it stays true.
	KnowsUsers() bool
	// AreUsersOutdated reports whether this node has been cut off for so long that it must not trust ListUsers.
	AreUsersOutdated() bool
	// UpdateUsers returns nil once edit is committed, and ListUsers has the change.
	UpdateUsers(edit topology.UserEdit) error
}

// account is a stored user from its creation to its deletion. Its connections share it. The default user's is nil.
type account struct {
	name            string
	creationVersion uint64
	user            atomic.Pointer[acl.User]
	// revocationCount counts the changes that have removed a permission. It is incremented after user has changed.
	revocationCount atomic.Uint64
	isDeleted       atomic.Bool
}

func (a *account) userName() string {
	if a == nil {
		return acl.DefaultUserName
	}
	return a.name
}

// accountTable holds the accounts of one version of a UserStore.
type accountTable struct {
	mutex   sync.Mutex
	version uint64
	byName  map[string]*account
	// hasRevocations is set if some connections may have to be closed.
	hasRevocations atomic.Bool
	// isOutdated is UserStore.AreUsersOutdated, as of the last call of closeRevokedConnections.
	isOutdated atomic.Bool
}

// loadAccounts applies any change of the UserStore, and returns the accounts by name. Callers must not modify the map.
func (s *Server) loadAccounts() map[string]*account {
	store, table := s.config.Users, &s.accounts
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if store == nil || store.UsersVersion() == table.version {
		return table.byName
	}
	previous := table.byName
	table.version, table.byName = store.UsersVersion(), make(map[string]*account)
	for _, stored := range store.ListUsers() {
		user, err := acl.Decode(stored.Rules)
		if err != nil {
			s.config.Logger.Error("ignoring a user", "user", stored.Name, "error", err)
			continue
		}
		updated := previous[stored.Name]
		if updated == nil || updated.creationVersion != stored.CreationVersion {
			updated = &account{name: stored.Name, creationVersion: stored.CreationVersion}
		}
		if earlier := updated.user.Swap(user); earlier != nil && !user.Includes(earlier) {
			updated.revocationCount.Add(1)
			table.hasRevocations.Store(true)
		}
		table.byName[stored.Name] = updated
	}
	for name, earlier := range previous {
		if table.byName[name] != earlier {
			earlier.isDeleted.Store(true)
			table.hasRevocations.Store(true)
		}
	}
	return table.byName
}

// A restarted node needs a round trip to learn that its users are current. Logins wait for that during startupGrace.
const startupGrace, usersPollInterval = 3 * time.Second, 20 * time.Millisecond

// waitForCurrentUsers reports whether the UserStore is not outdated.
func (s *Server) waitForCurrentUsers() bool {
	deadline := min(s.config.Clock.Now().Add(s.config.Deadline), s.startTime.Add(startupGrace))
	for s.config.Users.AreUsersOutdated() {
		if s.config.Clock.Now() >= deadline {
			return false
		}
		<-s.config.Timers.After(usersPollInterval)
	}
	return true
}

// closeRevokedConnections closes those of deleted users, and those that wait for data under a permission that may be gone.
func (s *Server) closeRevokedConnections() {
	accounts, isOutdated := s.loadAccounts(), s.config.Users != nil && s.config.Users.AreUsersOutdated()
	if wasOutdated := s.accounts.isOutdated.Swap(isOutdated); isOutdated && !wasOutdated {
		for _, outdated := range accounts {
			outdated.revocationCount.Add(1)
		}
		s.accounts.hasRevocations.Store(true)
	}
	if !s.accounts.hasRevocations.Swap(false) {
		return
	}
	s.visitConnections(func(c *connection) {
		if current := c.summary.Load().account; current != nil && current.isDeleted.Load() || c.session.waitGrant.Load().isRevoked() {
			c.socket.revoke()
		}
	})
}

// grant identifies the permissions under which a lasting operation began: a MULTI block, a subscription or a blocking command.
type grant struct {
	account         *account
	revocationCount uint64
}

func (a *account) newGrant() *grant { return &grant{a, a.revocationCount.Load()} }

func (g *grant) isRevoked() bool {
	return g != nil && g.account.revocationCount.Load() != g.revocationCount
}
