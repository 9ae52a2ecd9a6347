package liveness

import "sunkv/internal/topology"

// ReadLocations returns the groups of colocated regions.
func (m *Monitor) ReadLocations() topology.Locations {
	if m.config.ReadLocations == nil {
		return nil
	}
	return m.config.ReadLocations()
}
