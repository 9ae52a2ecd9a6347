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

// relaySilentRegions requests the reports of silent regions through all third regions, which tells cut links from a failed region.
func (s *Service) relaySilentRegions(regions []regionReport, done func()) {
	ownRegion := s.config.Topology.Self().Region
	var relays []adminapi.NodeStatus
	var silentIndexes []int
	for index, region := range regions {
		switch {
		case region.Name == ownRegion:
		case region.AnswerCount > 0:
			relays = append(relays, keepFirst(s.listDelegates(region.Name), 1)...)
		default:
			silentIndexes = append(silentIndexes, index)
		}
	}
	runConcurrently(len(silentIndexes), func(position int, finish func()) {
		silent := &regions[silentIndexes[position]]
		runConcurrently(len(relays), func(relayIndex int, finishRelay func()) {
			relay := relays[relayIndex]
			s.regions.Call(relay.ID, peer.ClassReplication, []byte(silent.Name), regionTimeout, func(reply []byte, err error) {
				if region := (regionReport{}); err == nil && silent.AnswerCount == 0 && json.Unmarshal(reply, &region) == nil && region.AnswerCount > 0 {
					message := fmt.Sprintf("region %s does not answer %s, but answers %s: its nodes are running, so check the link", silent.Name, ownRegion, relay.Region)
					region.Warnings = slices.Insert(region.Warnings, 0, adminapi.Warning{Code: codeLinkDown, Message: message})
					region.WarningCount++
					*silent = region
					finish()
				}
				finishRelay()
			})
		}, func() {
			if silent.AnswerCount == 0 {
				finish()
			}
		})
	}, done)
}
