package membership

import (
	"time"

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

// maxUserUpdateGap is below the time after which clients and load balancers leave a silent node.
const maxUserUpdateGap = 1800 * time.Millisecond

// CommitUsers is UpdateUsers for an edit that revokes nothing, so that other nodes may keep their users.
func (s *Service) CommitUsers(edit topology.UserEdit, done func(error)) {
	s.submitUpdateWithGap(func(e *clusterstate.Editor) error { return e.EditUsers(edit) }, maxUserUpdateGap, done)
}

// UpdateUsers commits edit. When done gets no error, ListUsers has the change, and every node adopts it or stops trusting
// its users within about UserLifetime.
func (s *Service) UpdateUsers(edit topology.UserEdit, done func(error)) {
	deadline := s.config.Loop.Now().Add(updateTimeout)
	s.CommitUsers(edit, func(err error) {
		if err != nil {
			done(err)
		} else {
			s.waitForHalfOfRegions(s.gossip.NewVersionPoll(s.layout.State.UsersVersion), deadline, done)
		}
	})
}
