package checksum

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A rebuilding replica acknowledges no entry. It asks its leader every permitInterval whether the others can commit
	// without it, and returns to its old records if it has had no such answer for permitDuration.
	permitInterval = 250 * time.Millisecond
	permitDuration = 1250 * time.Millisecond
	// startTimeout bounds the wait for a handoff and for the first permit.
	startTimeout = 15 * time.Second
)

// rebuild supervises the replacement of a local replica's records.
type rebuild struct {
	service *Service
	id      shard.ID
	sources []topology.NodeID
	// minIndex is the result of Host.StartRebuild, or 0 before it.
	minIndex uint64
	deadline mono.Time
}

func encodeBool(isTrue bool) []byte {
	if isTrue {
		return []byte{1}
	}
	return nil
}

func decodeBool(encoded []byte) bool { return len(encoded) > 0 }

// serveRebuild replies whether a rebuild is running.
func (s *Service) serveRebuild(message peer.Message, reply func([]byte)) {
	request := &Rebuild{}
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	id := shard.ID(request.ShardId)
	status, _ := s.config.Host.Status(id)
	mayStart := !request.IsPoll && s.config.Copier.MayRebuild(id, request.IsRequested)
	if mayStart && s.rebuilds[id] == nil && status.Config.FindReplica(request.ReplicaId).Node() == s.config.Topology.Self().ID {
		r := &rebuild{service: s, id: id, deadline: s.config.Loop.Now().Add(startTimeout)}
		for _, node := range request.SourceNodes {
			r.sources = append(r.sources, topology.NodeID(node))
		}
		s.config.Logger.Warn("rebuilding a replica that differs from the others", "shard", string(status.Config.Name))
		s.rebuilds[id] = r
		r.advance()
	}
	reply(encodeBool(s.rebuilds[id] != nil || s.config.Copier.IsInstalling(id)))
}

func (r *rebuild) advance() {
	s, host := r.service, r.service.config.Host
	status, _ := host.Status(r.id)
	if s.config.Loop.Now() >= r.deadline || r.minIndex != 0 && !host.IsRebuilding(r.id) || !r.hasSource(status.Config) {
		host.CancelRebuild(r.id)
		delete(s.rebuilds, r.id)
		return
	}
	s.runAfter(permitInterval, r.advance)
	if status.IsLeader {
		// The first node that can take over does, and a source is preferred.
		_ = slices.ContainsFunc(slices.Concat(r.sources, status.Config.ListVoterNodes(status.Leader)), func(node topology.NodeID) bool {
			return host.TransferLeader(r.id, node) == nil
		})
	} else if status.Leader != 0 {
		request := &Permit{ShardId: uint64(r.id), MinIndex: r.minIndex}
		s.permit.Call(status.Leader, peer.ClassReplication, peer.Marshal(request), permitDuration, func(reply []byte, _ error) {
			if decodeBool(reply) && s.rebuilds[r.id] == r {
				r.acceptPermit()
			}
		})
	}
}

func (r *rebuild) hasSource(config *shard.Config) bool {
	return slices.ContainsFunc(r.sources, func(node topology.NodeID) bool { return config.FindNode(node) != nil })
}

func (r *rebuild) acceptPermit() {
	config := r.service.config
	if r.minIndex == 0 {
		var err error
		if r.minIndex, err = config.Host.StartRebuild(r.id, r.sources); err != nil {
			return
		}
	}
	r.deadline = config.Loop.Now().Add(permitDuration)
}

// OnShardChange implements shard.Observer. A former leader starts to rebuild without waiting for a permit, because
// the planner would hand the shard back to it meanwhile.
func (s *Service) OnShardChange(id shard.ID) {
	s.trackQuarantine(id)
	s.verifier.dropObsolete(id)
	s.schedule.trackShard(id)
	s.quarantineIfDamaged(id)
	if r := s.rebuilds[id]; r != nil && r.minIndex == 0 {
		r.acceptPermit()
	}
}

func (s *Service) servePermit(message peer.Message, reply func([]byte)) {
	request, host := &Permit{}, s.config.Host
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	id := shard.ID(request.ShardId)
	leader, _ := host.Inspect(id)
	isPermitted := leader.IsLeader && leader.Config.HasQuorum(func(member *shard.Member) bool {
		return member.Node() == leader.Leader || member.Node() != message.From && host.Progress(id, member.Node()).IsCaughtUp
	})
	if isPermitted && leader.LastIndex < request.MinIndex {
		// This entry changes nothing. If the leader is busy, the next request tries again.
		_ = host.UpdateSettings(id, leader.Config.Settings)
	}
	reply(encodeBool(isPermitted))
}
