package core

import (
	"errors"

	"sunkv/internal/admin/api"
	"sunkv/internal/shard"
)

// Host is the type of the node's replica host.
type Host = shard.Host

func (c *Core) newHost() (Host, error) {
	return nil, errors.New("the replica host is not implemented yet")
}

func (c *Core) readHostStats() api.Stats { return api.Stats{} }
