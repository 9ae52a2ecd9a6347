package controller

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	shardReportTimeout = time.Second
	// describedHourCount is the length of a forecast in a description.
	describedHourCount = 24
	describedHintCount = 20
)

// nodeShardReport is what one node adds to the description of a shard.
type nodeShardReport struct {
	HasCopy     bool                   `json:"has_copy"`
	LastHour    adminapi.LeaderChanges `json:"last_hour"`
	RecentReads float64                `json:"recent_reads"`
}

// describeShard calls done once the shard's members and the owners of its slot have reported, and all regions have
// listed their hints.
func (s *Service) describeShard(current *reconcileState, done func(adminapi.Shard)) {
	description := s.describePlacement(current)
	pendingCount := 1
	finish := func() {
		if pendingCount--; pendingCount == 0 {
			slices.Sort(description.RetainedRegions)
			done(description)
		}
	}
	config := current.status.Config
	var nodes []topology.NodeID
	for _, member := range config.Members {
		nodes = append(nodes, member.Node())
	}
	for _, region := range s.view.regions {
		if owner := s.config.Topology.SlotOwner(region, current.led.slot); owner != 0 && config.FindNode(owner) == nil {
			nodes = append(nodes, owner)
		}
	}
	request := append(binary.LittleEndian.AppendUint64(nil, uint64(current.led.id)), current.led.name...)
	for _, id := range nodes {
		if health := s.config.Topology.Health(id); health == topology.Suspect || health == topology.Lost {
			continue
		}
		pendingCount++
		s.shardReportMethod.Call(id, peer.ClassReplication, request, shardReportTimeout, func(reply []byte, err error) {
			if report := (nodeShardReport{}); err == nil && json.Unmarshal(reply, &report) == nil {
				node, _ := s.config.Topology.Node(id)
				description.RecentReads[node.Region] += report.RecentReads
				description.LastHour.HandoffCount += report.LastHour.HandoffCount
				description.LastHour.FailoverCount += report.LastHour.FailoverCount
				if report.HasCopy && config.FindNode(id) == nil {
					description.RetainedRegions = append(description.RetainedRegions, node.Region)
				}
			}
			finish()
		})
	}
	query := &demand.HintQuery{Shard: []byte(current.led.name), MaxListedCount: describedHintCount}
	s.config.Demand.QueryHints(query, "", shardReportTimeout, func(hints adminapi.Hints) {
		description.Hints, description.HintCount = hints.Hints, hints.TotalCount
		finish()
	})
}

// serveShardReport replies to a shard's id and name with a nodeShardReport.
func (s *Service) serveShardReport(request peer.Message, reply func([]byte)) {
	if len(request.Payload) < 8 {
		return
	}
	name := string(request.Payload[8:])
	report := nodeShardReport{LastHour: s.handoffs.countShardEntries(name, s.config.Clock.Now()), RecentReads: s.config.Demand.AverageReads(name)}
	_, report.HasCopy = s.config.Stager.FindCopy(shard.ID(binary.LittleEndian.Uint64(request.Payload)))
	if encoded, err := json.Marshal(report); err == nil {
		reply(encoded)
	}
}

func (s *Service) describePlacement(current *reconcileState) adminapi.Shard {
	input, plan, led := &current.input, &current.plan, current.led
	description := adminapi.Shard{
		Name: led.name, SizeBytes: current.status.UserBytes, LeaderRegion: s.self.Region, HomeRegion: led.state.HomeRegion,
		ReaderRegions: []string{}, VoterRegions: []string{}, LearnerRegions: []string{}, RetainedRegions: []string{},
		CacheRegions: []string{}, VoterNodes: []string{}, LostVoterNodes: []string{}, Forecast: describeForecasts(input),
		Reason: planner.Explain(input, plan), HandoffCount: input.HandoffCount, VoterChangeCount: input.SwapCount,
		LearnerChangeCount: input.LearnerChangeCount, RecentReads: map[string]float64{},
		Blocked: append([]adminapi.BlockedOperation{}, s.findBlocked(current).operations...),
	}
	s.describeConfig(current, &description)
	for _, added := range current.replacements {
		if outgoing := current.status.Config.FindNode(added.outgoing); outgoing != nil {
			node, _ := s.config.Topology.Node(added.node)
			description.Reason += fmt.Sprintf("; the voter in %s is being rebuilt on node %s", outgoing.Region, node.Name)
		}
	}
	for _, node := range led.returningNodes {
		if member := current.status.Config.FindNode(node); member != nil && s.config.Host.Progress(led.id, node).HasGrant {
			description.Reason += fmt.Sprintf("; %s has returned from an outage, and holds a read lease", member.Region)
		}
	}
	if pin := led.state.Pin; pin != nil {
		description.Pin = &adminapi.Pin{Name: led.name, Leader: pin.LeaderRegion, Readers: pin.ReaderRegions}
	}
	move := plan.NextMove
	if plan.Leader != input.Leader || plan.Readers != input.Readers {
		move = planner.Move{At: input.Now, Leader: plan.Leader, Readers: plan.Readers}
	}
	if !move.At.IsZero() {
		description.NextMove = &adminapi.Move{
			At: move.At.UTC().Truncate(time.Minute), LeaderRegion: s.view.regions[move.Leader], ReaderRegions: input.ListNames(move.Readers),
		}
	}
	description.IsSettled = !current.status.IsChanging && plan.Leader == input.Leader && len(current.replacements) == 0 &&
		len(description.LearnerRegions) == len(current.learners) && slices.Equal(description.ReaderRegions, input.ListNames(plan.Readers))
	for _, blocked := range description.Blocked {
		description.Reason += fmt.Sprintf("; its %s is unfinished: %s", blocked.Operation, blocked.Cause)
		if blocked.Operation == adminapi.OperationPin || blocked.Operation == adminapi.OperationRestriction {
			description.IsSettled = false
		}
	}
	return description
}

func (s *Service) describeConfig(current *reconcileState, description *adminapi.Shard) {
	config := current.status.Config
	description.ID, description.IsLoading = config.ShardID().FormatHex(), config.Phase() == shard.Phase_PHASE_LOADING
	description.AllowedRegions = append([]string{}, config.GetSettings().GetAllowedRegions()...)
	for _, member := range config.Members {
		// A new learner gets its grant before it has the shard's state, and acknowledges no entry until then.
		progress := s.config.Host.Progress(current.led.id, member.Node())
		if member.Region != s.self.Region && !slices.Contains(description.ReaderRegions, member.Region) &&
			config.IsReader(member.Node()) && progress.HasGrant && progress.MatchIndex > 0 {
			description.ReaderRegions = append(description.ReaderRegions, member.Region)
		}
		if !member.IsVoter() {
			description.LearnerRegions = append(description.LearnerRegions, member.Region)
			continue
		}
		node, _ := s.config.Topology.Node(member.Node())
		description.VoterRegions, description.VoterNodes = append(description.VoterRegions, member.Region), append(description.VoterNodes, node.Name)
		if s.config.Topology.Health(member.Node()) == topology.Lost {
			description.LostVoterNodes = append(description.LostVoterNodes, node.Name)
		}
	}
	for _, cache := range current.caches {
		description.CacheRegions = append(description.CacheRegions, cache.Region)
	}
	for _, names := range [][]string{description.CacheRegions, description.ReaderRegions, description.VoterRegions, description.LearnerRegions, description.VoterNodes} {
		slices.Sort(names)
	}
}

func describeForecasts(input *planner.Input) []adminapi.RegionForecast {
	forecasts := []adminapi.RegionForecast{}
	for _, region := range input.Regions {
		described := adminapi.RegionForecast{Region: region.Name, Start: input.Now.UTC().Truncate(forecast.Step)}
		if input.Now.Sub(region.Live.LastRequest) < planner.SessionGap {
			described.LastRequest = region.Live.LastRequest.UTC().Truncate(time.Second)
			described.LiveReadsPerHour, described.LiveWritesPerHour = region.Live.ReadsPerHour, region.Live.WritesPerHour
		} else if region.Prediction == nil {
			continue
		}
		if region.Prediction != nil {
			region.Prediction = new(region.Prediction.SizeHints(input.FindPeakReadRate()))
		}
		for hour := 0; hour < describedHourCount && region.Prediction != nil; hour++ {
			point := region.Prediction.At(described.Start.Add(time.Duration(hour)*time.Hour + time.Hour/2))
			described.Presence, described.ReadsPerHour = append(described.Presence, point.Presence), append(described.ReadsPerHour, point.ReadsPerHour)
		}
		forecasts = append(forecasts, described)
	}
	return forecasts
}
