package virtualcluster

import (
	"errors"
	"time"

	"sunkv/internal/shard"
)

const changeTimeout = 20 * time.Second

// CreateShard writes the key {name}seed at home, and returns the new shard once it is idle.
func (c *Cluster) CreateShard(home *Node, name string) shard.ID {
	c.t.Helper()
	c.MustRun(home, "SET", "{"+name+"}seed", "seed")
	c.RunFor(2 * time.Second)
	id, found := home.Host.FindShard(name)
	if !found {
		c.t.Fatalf("node %s has no replica of the shard %q that it created", home.Self.Name, name)
	}
	return id
}

// StartChange calls start at the shard's leader until that is no longer busy.
func (c *Cluster) StartChange(id shard.ID, start func(leader *Node, config *shard.Config) error) {
	c.t.Helper()
	c.WaitUntil("the leader accepts a change", changeTimeout, func() bool {
		leader := c.FindLeader(id)
		if leader == nil {
			return false
		}
		status, _ := leader.Host.Status(id)
		err := start(leader, status.Config)
		if err != nil && !errors.Is(err, shard.ErrBusy) {
			c.t.Fatalf("start a change: %v", err)
		}
		return err == nil
	})
}

// Change is StartChange, and waits until a leader has no change under way.
func (c *Cluster) Change(id shard.ID, start func(leader *Node, config *shard.Config) error) {
	c.t.Helper()
	c.StartChange(id, start)
	c.StartChange(id, func(leader *Node, _ *shard.Config) error {
		if status, _ := leader.Host.Status(id); status.IsChanging {
			return shard.ErrBusy
		}
		return nil
	})
}

// SetReaders replaces the shard's readers, and waits until each holds a lease.
func (c *Cluster) SetReaders(id shard.ID, readers ...*Node) {
	c.t.Helper()
	c.Change(id, func(leader *Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.ReaderNodes = nil
		for _, reader := range readers {
			settings.ReaderNodes = append(settings.ReaderNodes, uint64(reader.ID()))
		}
		return leader.Host.UpdateSettings(id, settings)
	})
	for _, reader := range readers {
		c.WaitUntil(reader.Self.Name+" holds a lease", changeTimeout, func() bool {
			status, _ := reader.Host.Status(id)
			return status.HasLease
		})
	}
}

// ReplaceVoter moves the voter on outgoing to incoming, through a learner on each.
func (c *Cluster) ReplaceVoter(id shard.ID, outgoing, incoming *Node) {
	c.t.Helper()
	c.Change(id, func(leader *Node, _ *shard.Config) error { return leader.Host.AddLearner(id, incoming.Self) })
	c.Change(id, func(leader *Node, _ *shard.Config) error {
		return leader.Host.SwapVoter(id, incoming.ID(), outgoing.ID())
	})
	c.Change(id, func(leader *Node, _ *shard.Config) error { return leader.Host.RemoveLearner(id, outgoing.ID()) })
}

// TransferLeader hands the shard to target.
func (c *Cluster) TransferLeader(id shard.ID, target *Node) {
	c.t.Helper()
	c.Change(id, func(leader *Node, _ *shard.Config) error { return leader.Host.TransferLeader(id, target.ID()) })
	if leader := c.FindLeader(id); leader != target {
		c.t.Fatalf("leader after the handoff is %s, expected %s", leader.Self.Name, target.Self.Name)
	}
}
