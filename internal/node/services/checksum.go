package services

import (
	"errors"
	"fmt"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/checksum"
	"sunkv/internal/router"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

func (s *Services) createChecksum() {
	config := s.config
	s.Checksum = checksum.New(checksum.Config{
		Loop: config.Loop, Network: config.Network, Engine: s.Snapshots, Topology: s.Topology, Liveness: s.Liveness,
		Host: s.Host, Copier: s.Staging, Logger: config.Logger,
		Resolve: func(name string, id shard.ID, forceRefresh bool, done func(shard.ID, topology.NodeID, error)) {
			finish := func(location router.Location, err error) {
				if errors.Is(err, router.ErrShardNotFound) {
					err = checksum.ErrNoShard
				}
				done(location.ID, location.Leader, err)
			}
			if id == 0 {
				s.Router.Resolve(name, forceRefresh, finish)
			} else {
				s.Router.ResolveID(name, id, forceRefresh, finish)
			}
		},
	})
	if s.Placement != nil {
		s.Placement.VerifyLearner = s.Checksum.VerifyLearner
	}
}

func (s *Services) describeArchives() (stats adminapi.ArchiveStats) {
	for _, archive := range s.Staging.ListArchives() {
		stats.Count, stats.SizeBytes = stats.Count+1, stats.SizeBytes+archive.SizeBytes
		stats.ID, stats.ShardName = fmt.Sprintf("%016x", archive.Id), string(archive.Name)
	}
	return stats
}
