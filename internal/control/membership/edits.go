package membership

import (
	"errors"
	"fmt"
	"strings"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	kindEdit = peer.KindBaseMembership + 16 + iota // Packages gossip and bootstrap use the lower kinds.
	kindRelayedEdit
)

// SubmitEdit commits edit through the leader of the cluster shard, which puts those of all nodes into one version. When
// done gets no error, this node's State has that version.
func (s *Service) SubmitEdit(edit *clusterstate.Edit, done func(error)) {
	deadline := s.config.Loop.Now().Add(updateTimeout)
	var attempt func(isRetry bool)
	attempt = func(isRetry bool) {
		s.sendEdit(edit, isRetry, func(err error) {
			switch {
			case err == nil || errors.Is(err, clusterstate.ErrInvalid):
				done(err)
			case s.config.Loop.Now() >= deadline:
				done(newUnconfirmedError(err))
			default:
				s.config.Loop.NewTimer(func() { attempt(true) }).Reset(updateRetryDelay)
			}
		})
	}
	attempt(false)
}

func (s *Service) sendEdit(edit *clusterstate.Edit, isRetry bool, done func(error)) {
	s.config.ResolveLeader(isRetry, func(leader topology.NodeID, err error) {
		if err != nil {
			done(err)
			return
		}
		if s.layout.State.FindMember(leader).IsUnlisted() {
			// After a restart, such a leader gets no failure reports, so it would refuse the successor of any stopped node.
			leader = s.config.Self.ID
		}
		request := &clusterstate.EditRequest{Edit: edit, Version: s.layout.State.Version}
		s.editMethod.Call(leader, peer.ClassReplication, peer.Marshal(request), catalogTimeout, func(payload []byte, err error) {
			if err == nil {
				err = s.receiveEditReply(payload)
			}
			done(err)
		})
	})
}

func (s *Service) receiveEditReply(payload []byte) error {
	var reply clusterstate.EditReply
	if err := reply.UnmarshalVT(payload); err != nil {
		return err
	}
	s.mergeState(reply.State)
	switch {
	case reply.IsInvalid:
		return fmt.Errorf("%w%s", clusterstate.ErrInvalid, strings.TrimPrefix(reply.Error, clusterstate.ErrInvalid.Error()))
	case reply.Error != "":
		return errors.New(reply.Error)
	}
	return nil
}

// serveEdit does not require that this node still leads, because every update is a compare-and-set.
func (s *Service) serveEdit(message peer.Message, reply func([]byte)) {
	var request clusterstate.EditRequest
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	s.submitUpdate(func(e *clusterstate.Editor) error { return e.Apply(request.Edit, s.gossip.IsAlive) }, func(err error) {
		result := &clusterstate.EditReply{State: s.layout.State.Subtract(request.Version)}
		if err != nil {
			result.Error, result.IsInvalid = err.Error(), errors.Is(err, clusterstate.ErrInvalid)
		}
		reply(peer.Marshal(result))
	})
}
