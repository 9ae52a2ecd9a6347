package servertest

import (
	"cmp"
	"sync"
	"sync/atomic"

	"sunkv/internal/topology"
)

// UserStore implements server.UserStore in memory.
type UserStore struct {
	// IsUnknown is the inverse of KnowsUsers.
	IsUnknown bool
	// IsOutdated is the result of AreUsersOutdated.
	IsOutdated atomic.Bool

	mutex   sync.Mutex
	version uint64
	users   []topology.User
}

// UsersVersion implements server.UserStore.
func (s *UserStore) UsersVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version
}

// KnowsUsers implements server.UserStore.
func (s *UserStore) KnowsUsers() bool { return !s.IsUnknown }

// AreUsersOutdated implements server.UserStore.
func (s *UserStore) AreUsersOutdated() bool { return s.IsOutdated.Load() }

// ListUsers implements server.UserStore.
func (s *UserStore) ListUsers() []topology.User {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.users
}

// UpdateUsers implements server.UserStore.
func (s *UserStore) UpdateUsers(edit topology.UserEdit) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rulesByName, versions := make(map[string]string), make(map[string]uint64)
	for _, user := range s.users {
		rulesByName[user.Name], versions[user.Name] = user.Rules, user.CreationVersion
	}
	if err := edit(rulesByName); err != nil {
		return err
	}
	s.version, s.users = s.version+1, nil
	for name, rules := range rulesByName {
		s.users = append(s.users, topology.User{Name: name, Rules: rules, CreationVersion: cmp.Or(versions[name], s.version)})
	}
	return nil
}
