package services

import (
	"sunkv/internal/adminapi"
	"sunkv/internal/platform/diskspace"
)

func (s *Services) watchDiskSpace() {
	s.DiskSpace.Start(diskspace.Config{
		Loop: s.config.Loop, Measure: s.config.MeasureDisk, OnChange: s.Liveness.SetDiskLow, Logger: s.config.Logger,
		CountDataBytes: s.Host.ReplicaBytes, ReclaimSpace: s.config.Engine.ReclaimSpace,
	})
}

func (s *Services) describeResources() adminapi.Resources {
	usage := s.DiskSpace.Usage()
	return adminapi.Resources{
		DiskAvailableBytes: usage.AvailableBytes, DiskSizeBytes: usage.SizeBytes, DiskReserveBytes: s.DiskSpace.ReserveBytes(),
		IsDiskLow: s.DiskSpace.IsLow(), LongestApplyMs: s.Host.MeasureLongestApply().Milliseconds(),
	}
}
