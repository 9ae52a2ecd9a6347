package lifecycle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// followerWait is how long a backup waits for a near member to apply what the leader has, before it reads the leader.
const followerWait = time.Second

// Backup returns one state of a shard that includes every write acknowledged before the call.
func (o *Operator) Backup(name string) (*Download, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	leader, err := o.runCommand(name, &Command{Action: Command_ACTION_BARRIER})
	if err != nil {
		return nil, err
	}
	if leader.Config.Phase() != shard.Phase_PHASE_SERVING {
		return nil, newError(ErrConflict, "shard %q is incomplete: finish its restore or recovery, or drop it", name)
	}
	open := func(id topology.NodeID) (*Download, error) {
		node, _ := o.service.config.Topology.Node(id)
		return o.openDownload(node, &Pull{ShardId: leader.Config.Id, MinIndex: leader.AppliedIndex})
	}
	var download *Download
	if nearest := o.findNearestVoter(leader.Config); nearest != 0 && uint64(nearest) != leader.Leader {
		// The leader is the fallback, so neither error matters.
		_ = o.poll(followerWait, func() (string, error) {
			if download, _ = open(nearest); download == nil {
				return "the nearest voter is behind or silent", nil
			}
			return "", nil
		})
	}
	if download != nil {
		return download, nil
	}
	return open(topology.NodeID(leader.Leader))
}

// findNearestVoter returns 0 if no voter is live.
func (o *Operator) findNearestVoter(config *shard.Config) topology.NodeID {
	clusterView := o.service.config.Topology
	voters := slices.DeleteFunc(slices.Clone(config.Members), func(member *shard.Member) bool {
		return !member.IsVoter() || clusterView.Health(member.Node()) != topology.Live
	})
	if len(voters) == 0 {
		return 0
	}
	region := clusterView.Self().Region
	return slices.MinFunc(voters, func(a, b *shard.Member) int {
		return cmp.Compare(clusterView.RoundTrip(region, a.Region), clusterView.RoundTrip(region, b.Region))
	}).Node()
}

// Restore creates the shard of source, which serves nothing until all records are committed. A shard that was created
// from the same state is completed, or left alone if it is complete. Any other shard of that name is an error.
// Unless regions is nil, it replaces the allowed regions of source.
func (o *Operator) Restore(source backupfile.Source, regions []string) (adminapi.Restored, error) {
	header := source.Header()
	name := string(header.Name)
	if regions == nil {
		regions = header.AllowedRegions
	}
	regions, err := o.normalizeRegions(regions)
	if err != nil {
		err = fmt.Errorf("allowed regions of shard %q, which --regions can replace: %w", name, err)
	}
	if err := cmp.Or(validateName(name), err); err != nil {
		return adminapi.Restored{}, err
	}
	return o.loadShard(source, &shard.Settings{AllowedRegions: regions})
}

// loadShard is Restore into a shard that starts with settings.
func (o *Operator) loadShard(source backupfile.Source, settings *shard.Settings) (adminapi.Restored, error) {
	header := source.Header()
	name := string(header.Name)
	settings.Phase, settings.Origin = shard.Phase_PHASE_LOADING, header.Origin
	config, err := o.createShard(name, settings)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if !proto.Equal(config.Settings.GetOrigin(), header.Origin) {
		return adminapi.Restored{}, newError(ErrConflict, "shard %q exists with other data, and is never overwritten: drop it first", name)
	}
	leader, err := o.runCommand(name, &Command{ShardId: config.Id, Action: Command_ACTION_BARRIER})
	if err != nil {
		return adminapi.Restored{}, err
	}
	result := adminapi.Restored{Name: name, ID: config.ShardID().FormatHex(), SizeBytes: header.SizeBytes, WasComplete: leader.Config.Phase() == shard.Phase_PHASE_SERVING}
	if result.WasComplete {
		return result, nil
	}
	if err := o.uploadRecords(leader, source); err != nil {
		return adminapi.Restored{}, err
	}
	_, err = o.runCommand(name, &Command{ShardId: config.Id, Action: Command_ACTION_SET_PHASE, Phase: shard.Phase_PHASE_SERVING})
	return result, err
}
