package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// followerWait is how long a backup waits for a near member to apply what the leader has, before it reads the leader.
const followerWait = time.Second

// barrierTimeout is how long a backup tries to reach a shard's leader. It is short, because many shards can be
// unavailable, and the caller retries.
const barrierTimeout = 2 * time.Second

// Backup returns one state of a shard that includes every write acknowledged before the call.
func (o *Operator) Backup(name string) (*Download, error) {
	if err := operation.ValidateName(name); err != nil {
		return nil, err
	}
	return o.Export(name)
}

// Export is Backup for any shard, including a system shard.
func (o *Operator) Export(name string) (*Download, error) {
	leader, err := o.RunBarrier(name)
	if err != nil {
		return nil, err
	}
	if leader.Config.Phase() != shard.Phase_PHASE_SERVING {
		return nil, operation.NewError(operation.ErrConflict, "shard %q is incomplete: finish its restore or recovery, or drop it", name)
	}
	open := func(id topology.NodeID, attemptCount int) (*Download, error) {
		node, _ := o.service.config.Topology.Node(id)
		download, err := o.openDownload(node, &ExportRequest{ShardId: leader.Config.Id, MinIndex: leader.AppliedIndex}, attemptCount)
		if err != nil {
			return nil, err
		}
		// Indexes are comparable only within one history.
		if shard.ComputeTermEpoch(download.header.Origin.Term) < leader.Config.TermEpoch {
			download.Close()
			return nil, fmt.Errorf("node %s holds a state of shard %q from before an accepted loss", node.Name, name)
		}
		// A move since the barrier may have turned the source into a copy.
		o.addMissingSettings(download.header, leader.Config)
		download.header.Name = []byte(name) // A replacement may have renamed it, too.
		return download, nil
	}
	var download *Download
	if nearest := o.findNearestVoter(leader.Config); nearest != 0 && uint64(nearest) != leader.Leader {
		// The leader is the fallback, so neither error matters.
		_ = o.caller.Poll(followerWait, func() (string, error) {
			if download, _ = open(nearest, 1); download == nil {
				return "the nearest voter is behind or silent", nil
			}
			return "", nil
		})
	}
	if download != nil {
		return download, nil
	}
	return open(topology.NodeID(leader.Leader), operation.MaxAttemptCount)
}

// addMissingSettings completes header from config, because a copy does not record its shard's settings.
func (o *Operator) addMissingSettings(header *backupfile.Header, config *shard.Config) {
	if len(header.AllowedRegions) == 0 {
		header.AllowedRegions = config.GetSettings().GetAllowedRegions()
	}
	header.HomeRegion = cmp.Or(header.HomeRegion, o.service.config.FindHomeRegion(config))
}

// findNearestVoter returns 0 if no voter is live.
func (o *Operator) findNearestVoter(config *shard.Config) topology.NodeID {
	clusterView := o.service.config.Topology
	voters := slices.DeleteFunc(slices.Clone(config.Members), func(member *shard.Member) bool {
		return !member.IsVoter() || config.IsQuarantined(member.ReplicaId) || clusterView.Health(member.Node()) != topology.Live
	})
	if len(voters) == 0 {
		return 0
	}
	region := clusterView.Self().Region
	return slices.MinFunc(voters, func(a, b *shard.Member) int {
		return cmp.Compare(clusterView.RoundTrip(region, a.Region), clusterView.RoundTrip(region, b.Region))
	}).Node()
}
