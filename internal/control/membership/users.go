package membership

import (
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/topology"
)

// UsersVersion changes whenever the result of ListUsers does. It is safe for concurrent use.
func (s *Service) UsersVersion() uint64 { return s.gossip.View().State.UsersVersion }

// KnowsUsers reports whether this node has the state of a cluster, without which ListUsers is empty. It is safe for concurrent use.
func (s *Service) KnowsUsers() bool { return s.ClusterID() != 0 }

// ListUsers returns the stored users in the order of their names. It is safe for concurrent use.
func (s *Service) ListUsers() (users []topology.User) {
	for _, user := range s.gossip.View().State.Users {
		users = append(users, topology.User{Name: string(user.Name), Rules: string(user.Rules), CreationVersion: user.CreationVersion})
	}
	return users
}

// UpdateUsers commits edit. When done gets no error, ListUsers has the change.
func (s *Service) UpdateUsers(edit topology.UserEdit, done func(error)) {
	s.submitUpdate(func(e *clusterstate.Editor) error { return e.EditUsers(edit) }, done)
}
