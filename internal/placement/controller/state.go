package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

// DecodeState returns the placement state of a shard. A shard that has stored none still has its first members, from
// which its state follows.
func DecodeState(config *shard.Config) *State {
	state := &State{}
	if state.UnmarshalVT(config.GetSettings().GetPlacement()) == nil && state.HomeRegion != "" {
		return state
	}
	state = &State{}
	for _, member := range config.Members {
		if member.ReplicaId <= shard.VoterCount {
			state.VoterRegions = append(state.VoterRegions, member.Region)
		}
		if member.ReplicaId == 1 || state.HomeRegion == "" {
			state.HomeRegion, state.LeaderRegion = member.Region, member.Region
		}
	}
	return state
}

// ListPinnedRegions returns the regions that the shard's pin names, if it has one.
func ListPinnedRegions(config *shard.Config) []string {
	if pin := DecodeState(config).Pin; pin != nil {
		return append([]string{pin.LeaderRegion}, pin.ReaderRegions...)
	}
	return nil
}

// recordMoves brings the shard's state up to its current settings and configuration.
func (s *Service) recordMoves(led *ledShard, status shard.Status, now time.Time) {
	config := status.Config
	if version := config.GetSettings().GetVersion(); led.state == nil {
		led.state, led.settingsVersion = DecodeState(config), version
		s.recordFailover(led, status)
		s.logFailover(led, status)
	} else if version != led.settingsVersion {
		led.state.Pin, led.settingsVersion = DecodeState(config).Pin, version
	}
	state, minute := led.state, uint32(now.Unix()/60)
	// Moves that an operator's pin causes do not count against the limits.
	isCounted := state.Pin == nil
	if state.LeaderRegion != s.self.Region {
		if state.LeaderRegion = s.self.Region; isCounted {
			state.HandoffMinutes = append(state.HandoffMinutes, minute)
		}
	}
	var voterRegions []string
	for _, member := range config.Members {
		if member.IsVoter() {
			voterRegions = append(voterRegions, member.Region)
		}
	}
	for _, region := range state.VoterRegions {
		if !slices.Contains(voterRegions, region) {
			state.addCopyRegion(region)
			if isCounted {
				state.SwapMinutes = append(state.SwapMinutes, minute)
			}
		}
	}
	state.VoterRegions = voterRegions
	for _, member := range config.Members {
		if isCounted && member.ReplicaId >= max(state.NextReplicaId, shard.VoterCount+1) && !sharesRegion(config, member) {
			state.LearnerMinutes = append(state.LearnerMinutes, minute)
		}
	}
	state.NextReplicaId = config.NextReplicaId
	state.LearnerMinutes = trimMoves(state.LearnerMinutes, minute, planner.MaxLearnerChangeCount)
	state.CopyRegions = slices.DeleteFunc(state.CopyRegions, func(region string) bool {
		return slices.Contains(voterRegions, region) || !config.AllowsRegion(region)
	})
	state.HandoffMinutes = trimMoves(state.HandoffMinutes, minute, planner.MaxHandoffCount)
	state.SwapMinutes = trimMoves(state.SwapMinutes, minute, planner.MaxSwapCount)
}

// sharesRegion reports whether member is a substitute or a replacement for another one in its region.
func sharesRegion(config *shard.Config, member *shard.Member) bool {
	return slices.ContainsFunc(config.Members, func(other *shard.Member) bool { return other != member && other.Region == member.Region })
}

func (state *State) addCopyRegion(region string) {
	if !slices.Contains(state.CopyRegions, region) {
		state.CopyRegions = append(state.CopyRegions, region)
	}
}

// isOutsideWindow compares two times of a State. The window extends into the future, because clocks differ.
func isOutsideWindow(minute, nowMinute uint32, window time.Duration) bool {
	return time.Duration(int64(nowMinute)-int64(minute)).Abs() > window/time.Minute
}

// trimMoves keeps at most limit of the moves within planner.MoveWindow of nowMinute.
func trimMoves(minutes []uint32, nowMinute uint32, limit int) []uint32 {
	minutes = slices.DeleteFunc(minutes, func(minute uint32) bool { return isOutsideWindow(minute, nowMinute, planner.MoveWindow) })
	return minutes[max(len(minutes)-limit, 0):]
}

// hasUnstoredMoves reports whether a successor would not learn of a move or a refusal from the stored state.
func hasUnstoredMoves(led *ledShard, config *shard.Config) bool {
	stored := DecodeState(config)
	lacksLast := func(storedMinutes, minutes []uint32) bool {
		return len(minutes) > 0 && !slices.Equal(storedMinutes[max(len(storedMinutes)-len(minutes), 0):], minutes)
	}
	// A repeated refusal is stored once in each half of its lifetime.
	refusal := led.state.Refusal
	lacksRefusal := refusal.GetMaxCopies() != stored.Refusal.GetMaxCopies() ||
		isOutsideWindow(stored.Refusal.GetMinute(), refusal.GetMinute(), refusalLifetime/2)
	return !slices.Equal(stored.VoterRegions, led.state.VoterRegions) || lacksRefusal || lacksLast(stored.LearnerMinutes, led.state.LearnerMinutes) ||
		lacksLast(stored.SwapMinutes, led.state.SwapMinutes) || lacksLast(stored.HandoffMinutes, led.state.HandoffMinutes)
}

// createSettings returns the shard's settings with other readers and another placement state.
func createSettings(config *shard.Config, readerNodes []uint64, state *State) *shard.Settings {
	settings := config.GetSettings().CloneVT()
	if settings == nil {
		settings = &shard.Settings{}
	}
	settings.ReaderNodes, settings.Placement = readerNodes, peer.Marshal(state)
	return settings
}
