package leadercommand

import (
	"errors"
	"fmt"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// LookUp returns the first configuration of the shard with this name, or nil.
func (o *Operator) LookUp(name string) (*shard.Config, error) {
	s := o.service
	config, err := operation.Await(o.caller, func(done func(*shard.Config, error)) {
		s.config.Catalog.Lookup(name, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
	return config, classifyReservation(err)
}

// RequireShard is LookUp for a shard that must exist.
func (o *Operator) RequireShard(name string) (*shard.Config, error) {
	if err := operation.ValidateName(name); err != nil {
		return nil, err
	}
	config, err := o.LookUp(name)
	if err == nil && config == nil {
		err = fmt.Errorf("%w: %q", operation.ErrNotFound, name)
	}
	return config, err
}

func (o *Operator) Run(name string, command *Command) (*CommandReply, error) {
	return operation.Await(o.caller, func(done func(*CommandReply, error)) { o.service.Run(name, command, CommandTimeout, done) })
}

// CreateShard returns the first configuration of the shard with the name in creation, which applies only if it is new.
func (o *Operator) CreateShard(creation catalog.Creation) (*shard.Config, error) {
	s := o.service
	config, err := operation.Await(o.caller, func(done func(*shard.Config, error)) {
		s.config.Catalog.CreateWith(creation, operation.ComputeCatalogDeadline(s.config.Loop), func(config *shard.Config, err error) {
			if err == nil {
				s.config.Router.LearnFirstConfig(config)
			}
			done(config, err)
		})
	})
	return config, classifyReservation(err)
}

// classifyReservation makes shard.ErrReserved an ErrConflict, and returns any other error unchanged.
func classifyReservation(err error) error {
	if errors.Is(err, shard.ErrReserved) {
		return fmt.Errorf("%w: %w: finish with sunkv restore, or release the name with sunkv shard drop", operation.ErrConflict, shard.ErrReserved)
	}
	return err
}
