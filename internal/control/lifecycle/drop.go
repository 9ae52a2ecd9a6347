package lifecycle

import (
	"cmp"
	"errors"
	"fmt"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Drop is dropShard, and then deletes the predecessors that request lists.
func (o *Operator) Drop(request adminapi.Drop) (adminapi.Copies, error) {
	copies, err := o.dropShard(request)
	if errors.Is(err, operation.ErrNotFound) && len(request.PredecessorIDs) > 0 {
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
	config, err := o.commands.RequireShard(request.Name)
	isReserved := errors.Is(err, shard.ErrReserved)
	if err != nil && !isReserved {
		return adminapi.Copies{}, err
	}
	if request.ID != "" && request.ID != config.ShardID().FormatHex() {
		return adminapi.Copies{}, operation.NewError(operation.ErrConflict, "shard %q has the id %s, expected %.32q", request.Name, config.ShardID().FormatHex(), request.ID)
	}
	if isReserved {
		return describeReservation(request.Name), o.SetReserved(adminapi.Reservation{Names: []string{request.Name}})
	}
	if topology.IsIncomingShard(request.Name) {
		// After this write, the check of the name below cannot be outdated by a switch.
		err = o.caller.RunStep(func(done func(error)) {
			o.service.config.Catalog.CancelReplacement(config, operation.ComputeCatalogDeadline(o.service.config.Loop), done)
		})
	}
	if err == nil && config.IsDetached() {
		err = o.releaseFormerName(config)
	}
	if err == nil && request.IsForced {
		err = o.dropWithoutQuorum(config)
	} else if err == nil {
		err = o.commitDrop(config, leadercommand.Command_ACTION_SET_PHASE)
	}
	if err != nil {
		return adminapi.Copies{}, err
	}
	result, err := o.waitForDeletion(config.ShardID())
	if err != nil {
		err = fmt.Errorf("shard %q is dropped, and its deletion continues: %w", request.Name, err)
	}
	return result.Describe(config), err
}

// commitDrop repeats pollDrop while the shard's leader passes the hashes of its tokens to the catalog.
func (o *Operator) commitDrop(config *shard.Config, action leadercommand.Command_Action) (err error) {
	for range maxEarlyCopyTime / leadercommand.CommandTimeout {
		var wasHashing bool
		if wasHashing, err = o.pollDrop(config, action); err == nil || !wasHashing {
			break
		}
	}
	return err
}

// pollDrop takes the catalog's record as the proof of completion, because a dropped shard answers nothing.
func (o *Operator) pollDrop(config *shard.Config, action leadercommand.Command_Action) (wasHashing bool, err error) {
	name := string(config.Name)
	command := &leadercommand.Command{ShardId: config.Id, Action: action, Phase: shard.Phase_PHASE_DROPPED}
	err = o.caller.Poll(leadercommand.CommandTimeout, func() (string, error) {
		reply, commandErr := operation.Await(o.caller, func(done func(*leadercommand.CommandReply, error)) {
			o.service.commands.Send(name, command, true, done)
		})
		wasHashing = wasHashing || errors.Is(commandErr, leadercommand.ErrHashingTokens)
		if action == leadercommand.Command_ACTION_CANCEL_LOAD && commandErr == nil && reply.Config.Phase() == shard.Phase_PHASE_SERVING {
			return "", nil
		}
		current, err := o.commands.LookUp(name)
		if err == nil && current.GetId() != config.Id {
			if err = o.requireSameName(config); err == nil || operation.IsPermanent(err) {
				return "", err
			}
		}
		return fmt.Sprintf("the drop of shard %q is not complete, and may still take effect; if the shard has permanently lost its quorum, use --force: %v",
			name, cmp.Or(err, commandErr)), nil
	})
	return wasHashing, err
}

// dropWithoutQuorum retires the shard at every node before it frees the name. The shard's log is not involved.
func (o *Operator) dropWithoutQuorum(config *shard.Config) error {
	result, err := o.inventory.CollectBeforeFence(config)
	if err != nil {
		return err
	}
	if result.HasQuorum(config) {
		return o.commitDrop(config, leadercommand.Command_ACTION_SET_PHASE)
	}
	if err := operation.RequireCompatibleNodes(o.service.config.Network, o.service.config.Topology.Nodes()); err != nil {
		return err
	}
	if config, err = o.inventory.UpdateAllowedRegions(config, result); err != nil {
		return err
	}
	s, notice := o.service, newDropNotice(config)
	notice.IsForced, notice.DropTimestampMs = true, s.config.Liveness.ClusterTime().UnixMilli()
	if err := o.inventory.RetireShard(notice); err != nil {
		return err
	}
	return o.caller.RunStep(func(done func(error)) {
		operation.RunSteps(append(s.listPredecessorSteps(config), s.newEraseStep(config)), done)
	})
}

func (o *Operator) waitForDeletion(id shard.ID) (inventory.Inventory, error) {
	return o.inventory.WaitForRunningNodes(id, "deleted its data", func(replicaInfo *inventory.ReplicaInfo) bool { return replicaInfo.IsRetired && !replicaInfo.HasData })
}

// CancelRestore drops the shard of request if its restore is unfinished, and otherwise changes nothing.
func (o *Operator) CancelRestore(request adminapi.CanceledShard) error {
	if request.IsReplacement {
		return o.cancelReplacement(request)
	}
	first, err := o.commands.RequireShard(request.Name)
	if errors.Is(err, operation.ErrNotFound) || errors.Is(err, shard.ErrReserved) || err == nil && first.Phase() != shard.Phase_PHASE_LOADING {
		return nil
	} else if err != nil {
		return err
	}
	if first.Settings.PredecessorId == 0 && hasOrigin(first, request) {
		return o.commitDrop(first, leadercommand.Command_ACTION_CANCEL_LOAD)
	}
	leader, err := o.commands.Run(request.Name, &leadercommand.Command{ShardId: first.Id, Action: leadercommand.Command_ACTION_BARRIER})
	if err == nil && leader.Config.Phase() == shard.Phase_PHASE_LOADING {
		err = operation.NewError(operation.ErrConflict, "shard %q is being loaded from another backup, or by a recovery: finish or cancel that", request.Name)
	}
	return err
}
