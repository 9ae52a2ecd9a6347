package services

import "sunkv/internal/control/backupjob"

// NewBackupJobs returns the service of backup jobs, which uses goroutines and real time, and so is absent from simulations.
// Call it at most once, before the loop runs.
func (s *Services) NewBackupJobs() *backupjob.Service {
	return backupjob.New(backupjob.Config{
		Loop: s.config.Loop, Network: s.config.Network, Topology: s.Topology, Membership: s.Membership, Store: s.store, Catalog: s.Catalog, Host: s.Host,
		Lifecycle: s.Lifecycle, Demand: s.Demand, Placement: s.Placement, Versions: s.config.Versions, ReadClusterTime: s.Liveness.ClusterTime, Logger: s.config.Logger,
		ReadMemoryID: s.Detector.MemoryID,
	})
}
