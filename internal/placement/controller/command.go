package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// pinTimeout and describeTimeout bound all attempts of a command together. The second covers a failover.
	pinTimeout         = 20 * time.Second
	describeTimeout    = 4500 * time.Millisecond
	commandCallTimeout = 3 * time.Second
	commandRetryDelay  = 50 * time.Millisecond
)

var (
	// ErrInvalidCommand classifies a command that the shard's leader has refused for good.
	ErrInvalidCommand = errors.New("invalid request")
	errLeaderBusy     = errors.New("its leader is changing or busy")
)

// DescribeShard reports where a shard is and why. The error for a missing shard wraps demand.ErrNoShard.
func (s *Service) DescribeShard(name string, done func(adminapi.Shard, error)) {
	s.runCommand(&Command{Shard: []byte(name)}, describeTimeout, func(reply *CommandReply, err error) {
		var description adminapi.Shard
		if err == nil {
			err = json.Unmarshal(reply.Description, &description)
		}
		done(description, err)
	})
}

// SetPin overrides the planner for a shard, or ends the override if pin is nil. done runs once the pin is committed,
// which is before the shard has moved.
func (s *Service) SetPin(name string, pin *Pin, done func(error)) {
	s.runCommand(&Command{Shard: []byte(name), Action: Command_ACTION_SET_PIN, Pin: pin}, pinTimeout, func(_ *CommandReply, err error) { done(err) })
}

// runCommand sends command to the shard's leader until it is complete.
func (s *Service) runCommand(command *Command, timeout time.Duration, done func(*CommandReply, error)) {
	deadline := s.config.Loop.Now().Add(timeout)
	var retryTimer eventloop.Timer
	retryTimer = s.config.Loop.NewTimer(func() {
		s.sendCommand(command, func(reply *CommandReply, err error) {
			switch {
			case err == nil || errors.Is(err, ErrInvalidCommand):
				done(reply, err)
			case errors.Is(err, demand.ErrNoShard):
				done(nil, fmt.Errorf("%w: %q", err, command.Shard))
			case s.config.Loop.Now() >= deadline:
				done(nil, fmt.Errorf("shard %q did not complete the request within %v: %w", command.Shard, timeout, err))
			default:
				retryTimer.Reset(commandRetryDelay)
			}
		})
	})
	retryTimer.Reset(0)
}

func (s *Service) sendCommand(command *Command, done func(*CommandReply, error)) {
	s.config.ResolveLeader(string(command.Shard), func(leader topology.NodeID, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.commandMethod.Call(leader, peer.ClassReplication, peer.Marshal(command), commandCallTimeout, func(payload []byte, err error) {
			reply := &CommandReply{}
			if err == nil {
				err = reply.UnmarshalVT(payload)
			}
			if err == nil && reply.NeedsRetry {
				err = errLeaderBusy
			} else if err == nil && reply.Error != "" {
				err = fmt.Errorf("%w: %s", ErrInvalidCommand, reply.Error)
			}
			done(reply, err)
		})
	})
}

func (s *Service) serveCommand(request peer.Message, reply func([]byte)) {
	var command Command
	if command.UnmarshalVT(request.Payload) != nil {
		return
	}
	id, _ := s.config.Host.FindShard(string(command.Shard))
	status, ok := s.config.Host.Status(id)
	led := s.shards[id]
	var current *reconcileState
	// A lease proves that this node has not been deposed.
	if ok && led != nil && status.IsLeader && status.HasLease && !status.Config.IsJoint() {
		current = s.planShard(led, status)
	}
	switch {
	case current == nil:
		reply(peer.Marshal(&CommandReply{NeedsRetry: true}))
	case command.Action == Command_ACTION_SET_PIN:
		reply(peer.Marshal(s.applyPin(current, command.Pin)))
	default:
		s.describeShard(current, func(description adminapi.Shard) {
			encoded, err := json.Marshal(description)
			if err != nil {
				reply(peer.Marshal(&CommandReply{Error: err.Error()}))
				return
			}
			reply(peer.Marshal(&CommandReply{Description: encoded}))
		})
	}
}

// applyPin proposes pin, and asks for a retry until it has been applied.
func (s *Service) applyPin(current *reconcileState, pin *Pin) *CommandReply {
	config := current.status.Config
	if err := s.validatePin(config, pin); err != nil {
		return &CommandReply{Error: err.Error()}
	}
	if proto.Equal(current.led.state.Pin, pin) {
		return &CommandReply{}
	}
	state := current.led.state.CloneVT()
	state.Pin = pin
	err := s.config.Host.UpdateSettings(current.led.id, createSettings(config, config.GetSettings().GetReaderNodes(), state))
	if err != nil && !errors.Is(err, shard.ErrBusy) {
		return &CommandReply{Error: err.Error()}
	}
	return &CommandReply{NeedsRetry: true}
}

func (s *Service) validatePin(config *shard.Config, pin *Pin) error {
	if pin == nil {
		return nil
	}
	regions := append([]string{pin.LeaderRegion}, pin.ReaderRegions...)
	for index, region := range regions {
		switch {
		case !slices.Contains(s.view.regions, region):
			return fmt.Errorf("unknown region %q: expected one of %s", region, strings.Join(s.view.regions, ", "))
		case !config.AllowsRegion(region):
			return fmt.Errorf("region %q is not allowed for this shard: expected one of %s", region, strings.Join(config.Settings.AllowedRegions, ", "))
		case slices.Contains(regions[:index], region):
			return fmt.Errorf("region %q is named twice among the leader and the readers", region)
		}
	}
	if len(pin.ReaderRegions) > planner.MaxReaderCount {
		return fmt.Errorf("%d readers were given: expected at most %d", len(pin.ReaderRegions), planner.MaxReaderCount)
	}
	return nil
}
