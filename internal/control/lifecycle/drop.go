package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// Drop is dropShard, and then deletes the predecessors that request lists.
func (o *Operator) Drop(request adminapi.Drop) (adminapi.Copies, error) {
	copies, err := o.dropShard(request)
	if errors.Is(err, ErrNotFound) && len(request.PredecessorIDs) > 0 {
		copies, err = describeReservation(request.Name), nil
	}
	for index := 0; index < len(request.PredecessorIDs) && err == nil; index++ {
		var id uint64
		if id, err = o.findNamedID(request.Name, request.PredecessorIDs[index]); id != 0 && err == nil {
			err = o.deletePredecessor(request.Name, id)
		}
	}
	return copies, err
}

// dropShard deletes a shard, or releases a reserved name. It returns once every node that answers has deleted its data,
// and reports the others.
//
// The drop is an entry of the shard's log that overlaps every key, so each lease holder has it before it commits, and
// serves nothing afterwards. The replicas then free the name and tell all nodes: see finishChange.
func (o *Operator) dropShard(request adminapi.Drop) (adminapi.Copies, error) {
	config, err := o.requireShard(request.Name)
	isReserved := errors.Is(err, shard.ErrReserved)
	if err != nil && !isReserved {
		return adminapi.Copies{}, err
	}
	if request.ID != "" && request.ID != config.ShardID().FormatHex() {
		return adminapi.Copies{}, newError(ErrConflict, "shard %q has the id %s, expected %.32q", request.Name, config.ShardID().FormatHex(), request.ID)
	}
	if isReserved {
		return describeReservation(request.Name), o.SetReserved(adminapi.Reservation{Names: []string{request.Name}})
	}
	if request.IsForced {
		err = o.dropWithoutQuorum(config)
	} else {
		err = o.commitDrop(config, Command_ACTION_SET_PHASE)
	}
	if err != nil {
		return adminapi.Copies{}, err
	}
	result, err := o.waitForDeletion(config.ShardID())
	if err != nil {
		err = fmt.Errorf("shard %q is dropped, and its deletion continues: %w", request.Name, err)
	}
	return result.describe(config), err
}

// commitDrop takes the catalog's record as the proof of completion, because a dropped shard answers nothing.
func (o *Operator) commitDrop(config *shard.Config, action Command_Action) error {
	name := string(config.Name)
	command := &Command{ShardId: config.Id, Action: action, Phase: shard.Phase_PHASE_DROPPED}
	return o.poll(commandTimeout, func() (string, error) {
		reply, commandErr := await(o, func(done func(*CommandReply, error)) { o.service.sendCommand(name, command, true, done) })
		if action == Command_ACTION_CANCEL_LOAD && commandErr == nil && reply.Config.Phase() == shard.Phase_PHASE_SERVING {
			return "", nil
		}
		current, err := o.lookUp(name)
		if err == nil && current.GetId() != config.Id {
			return "", nil
		}
		return fmt.Sprintf("the drop of shard %q is not complete, and may still take effect; if the shard has permanently lost its quorum, use --force: %v",
			name, cmp.Or(err, commandErr)), nil
	})
}

// dropWithoutQuorum retires the shard at every node before it frees the name. The shard's log is not involved.
func (o *Operator) dropWithoutQuorum(config *shard.Config) error {
	result, err := o.collectBeforeFence(config)
	if err != nil {
		return err
	}
	if result.hasQuorum(config) {
		return o.commitDrop(config, Command_ACTION_SET_PHASE)
	}
	if config, err = o.updateAllowedRegions(config, result); err != nil {
		return err
	}
	s, notice := o.service, newDropNotice(config)
	notice.IsForced, notice.DropTimestampMs = true, s.config.Liveness.ClusterTime().UnixMilli()
	if err := o.retireShard(notice); err != nil {
		return err
	}
	return o.runStep(func(done func(error)) { runSteps(append(s.listPredecessorSteps(config), s.newEraseStep(config)), done) })
}

// updateAllowedRegions returns first with the newest allowed regions that the catalog or a replica in result knows.
func (o *Operator) updateAllowedRegions(first *shard.Config, result inventory) (updated *shard.Config, err error) {
	newest := nodeReplicaInfo{ReplicaInfo: &ReplicaInfo{}}
	for _, replicaInfo := range result.replicaInfos {
		if replicaInfo.Config.GetSettings().GetVersion() > newest.Config.GetSettings().GetVersion() {
			newest = replicaInfo
		}
	}
	updated = first.CloneVT()
	updated.Settings = cmp.Or(updated.Settings, &shard.Settings{})
	updated.Settings.AllowedRegions, err = o.findAllowedRegions(first, newest)
	return updated, err
}

// retireShard commits notice, and returns once every node that answers has stored it. Those nodes must span a majority
// of the regions, because a restarted node asks such a majority before its replicas take part.
func (o *Operator) retireShard(notice *Notice) error {
	if err := o.runStep(o.service.newNoticeStep(notice)); err != nil {
		return err
	}
	result, err := o.waitForNodes(shard.ID(notice.ShardId), "fenced the shard", (*ReplicaInfo).GetIsRetired)
	return cmp.Or(err, o.service.requireMajority(result))
}

func (s *Service) requireMajority(result inventory) error {
	var regions []string
	for _, replicaInfo := range result.replicaInfos {
		if !replicaInfo.isUnlisted && !slices.Contains(regions, replicaInfo.node.Region) {
			regions = append(regions, replicaInfo.node.Region)
		}
	}
	if regionCount := len(s.config.Topology.Regions()); 2*len(regions) <= regionCount {
		return fmt.Errorf("only %d of %d regions answer, and fencing a shard needs a majority: remove the nodes that are permanently lost", len(regions), regionCount)
	}
	return nil
}

func (o *Operator) waitForDeletion(id shard.ID) (inventory, error) {
	return o.waitForNodes(id, "deleted its data", func(replicaInfo *ReplicaInfo) bool { return replicaInfo.IsRetired && !replicaInfo.HasData })
}

// waitForNodes returns the first inventory in which every node that answers satisfies isDone.
func (o *Operator) waitForNodes(id shard.ID, goal string, isDone func(*ReplicaInfo) bool) (result inventory, err error) {
	err = o.poll(commandTimeout, func() (reason string, err error) {
		result, err = o.collectInventory(&Query{ShardId: uint64(id)})
		for _, replicaInfo := range result.replicaInfos {
			if !isDone(replicaInfo.ReplicaInfo) {
				reason = fmt.Sprintf("node %s has not %s", replicaInfo.node.Name, goal)
			}
		}
		return reason, err
	})
	return result, err
}
