package leadercommand

import (
	"errors"
	"fmt"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/router"
)

const (
	// CommandTimeout bounds all attempts of a command together.
	CommandTimeout     = 20 * time.Second
	commandCallTimeout = 5 * time.Second
	localRetryDelay    = 25 * time.Millisecond
)

var (
	// ErrLeaderBusy is the cause of an attempt that the shard's leader has not completed.
	ErrLeaderBusy = errors.New("its leader is changing or busy")
	// ErrHashingTokens is the cause of an attempt of a drop that makes progress.
	ErrHashingTokens = errors.New("its leader is passing the hashes of its ONCE tokens to the catalog")
	errStaleRoute    = errors.New("the cached route leads to a shard that has lost its name")
)

// Run sends command to the leader of the shard with this name until it is complete.
func (s *Service) Run(name string, command *Command, timeout time.Duration, done func(*CommandReply, error)) {
	deadline := s.config.Loop.Now().Add(timeout)
	var attempt func(isRetry bool)
	attempt = func(isRetry bool) {
		s.Send(name, command, isRetry, func(reply *CommandReply, err error) {
			switch {
			case err == nil || operation.IsPermanent(err):
				done(reply, err)
			case s.config.Loop.Now() >= deadline:
				done(nil, fmt.Errorf("shard %q did not complete the request within %v: %w", name, timeout, err))
			default:
				operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { attempt(true) })
			}
		})
	}
	attempt(false)
}

// Send makes one attempt. If command has no shard id, it applies to whichever shard has the name.
func (s *Service) Send(name string, command *Command, isRetry bool, done func(*CommandReply, error)) {
	s.config.Router.Resolve(name, isRetry, func(location router.Location, err error) {
		if err != nil {
			done(nil, fmt.Errorf("shard %q: %w", name, classifyReservation(err)))
			return
		}
		if command.ShardId != 0 && command.ShardId != uint64(location.ID) {
			if err = errStaleRoute; isRetry {
				err = operation.NewError(operation.ErrConflict, "shard %q was dropped or replaced meanwhile", name)
			}
			done(nil, err)
			return
		}
		// Protobuf merges concatenated messages, which saves a copy of a load's records.
		address := &Command{ShardId: uint64(location.ID), Name: []byte(name)}
		payload := peer.AppendMarshal(peer.AppendMarshal(make([]byte, 0, command.SizeVT()+address.SizeVT()), command), address)
		class := peer.ClassReplication
		if command.Action == Command_ACTION_LOAD || command.Action == Command_ACTION_IMPORT_TOKENS {
			class = peer.ClassBulk
		}
		s.commands.Call(location.Leader, class, payload, commandCallTimeout, operation.DecodeReply(func(reply *CommandReply, err error) {
			if reply.HasOtherName {
				err = errStaleRoute
			} else if reply.IsHashingTokens {
				err = ErrHashingTokens
			} else if reply.NeedsRetry {
				err = ErrLeaderBusy
			} else if reply.Error != "" {
				err = operation.NewError(operation.ErrConflict, "%s", reply.Error)
			}
			done(reply, err)
		}))
	})
}
