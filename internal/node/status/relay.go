package status

import (
	"encoding/json"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
)

const codeLinkDown = "link_down"

// findCutRegions yields the reports of the silent regions that answer through a third one. The first warning of each is codeLinkDown.
func (s *Service) findCutRegions(done func([]regionReport)) {
	names := s.config.Topology.Regions()
	regions := make([]regionReport, len(names))
	for index, name := range names {
		regions[index].Name, regions[index].AnswerCount = name, len(s.listDelegates(name))
	}
	s.relaySilentRegions(regions, func() {
		done(slices.DeleteFunc(regions, func(region regionReport) bool { return len(region.Warnings) == 0 }))
	})
}

// relaySilentRegions requests the reports of silent regions through a third region, which tells a cut link from a failed region.
func (s *Service) relaySilentRegions(regions []regionReport, done func()) {
	ownRegion := s.config.Topology.Self().Region
	var relays []adminapi.NodeStatus
	for _, region := range regions {
		if len(relays) == 0 && region.AnswerCount > 0 && region.Name != ownRegion {
			relays = s.listDelegates(region.Name)
		}
	}
	runConcurrently(len(regions), func(index int, finish func()) {
		name := regions[index].Name
		if len(relays) == 0 || regions[index].AnswerCount > 0 || name == ownRegion {
			finish()
			return
		}
		s.regions.Call(relays[0].ID, peer.ClassReplication, []byte(name), regionTimeout, func(reply []byte, err error) {
			if region := (regionReport{}); err == nil && json.Unmarshal(reply, &region) == nil && region.AnswerCount > 0 {
				message := fmt.Sprintf("region %s does not answer %s, but answers %s: its nodes are running, so check the link", name, ownRegion, relays[0].Region)
				region.Warnings = slices.Insert(region.Warnings, 0, adminapi.Warning{Code: codeLinkDown, Message: message})
				region.WarningCount++
				regions[index] = region
			}
			finish()
		})
	}, done)
}
