package node

import (
	"context"
	"errors"

	"sunkv/internal/control/membership"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/node/admin"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

// userStore implements server.UserStore with the cluster state.
type userStore struct {
	*membership.Service
	loopCaller *admin.Server
}

// UpdateUsers implements server.UserStore.
func (s userStore) UpdateUsers(edit topology.UserEdit) error {
	_, err := admin.Await(context.Background(), s.loopCaller, func(done func(struct{}, error)) {
		s.Service.UpdateUsers(edit, func(err error) { done(struct{}{}, err) })
	})
	if errors.Is(err, clusterstate.ErrInvalid) {
		return spec.Errorf("ERR %v", err)
	}
	return err
}
