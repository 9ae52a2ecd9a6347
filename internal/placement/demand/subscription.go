package demand

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// reportTransit is the real time allowed for a report's way to the leader.
const reportTransit = 300 * time.Millisecond

// silenceConfirmationDelay is longer than a heartbeat's round trip between regions.
const silenceConfirmationDelay = 500 * time.Millisecond

// ComputeReportDelay returns the longest scenario time from one report to the next that a request in between causes.
func ComputeReportDelay(speed float64) time.Duration {
	return reportInterval + time.Duration(float64(reportTransit)*speed)
}

// Subscription is the leader's view of the demand for one shard.
type Subscription struct {
	name     string
	onChange func(isLocalReport bool)
	// regions holds only the regions that have reported demand.
	regions []planner.Region
	// owners lists the nodes at which the subscription was requested, and unanswered those that have not replied.
	owners, unanswered []topology.NodeID
}

// FindRegion returns the demand in a region. The caller must not modify its Prediction.
func (s *Subscription) FindRegion(name string) planner.Region {
	if s != nil {
		for _, region := range s.regions {
			if region.Name == name {
				return region
			}
		}
	}
	return planner.Region{Name: name}
}

// EstimateReads returns the reads that a region is expected to send within the forecast's horizon.
func (s *Subscription) EstimateReads(regionName string, now time.Time) float64 {
	region := s.FindRegion(regionName)
	return estimateReads(region.Prediction, region.Live, now)
}

// estimateReads takes a current session to last for planner.SessionGap. prediction may be nil.
func estimateReads(prediction *forecast.Prediction, live planner.Live, now time.Time) (reads float64) {
	if prediction != nil {
		reads = sumReads(prediction)
	}
	return reads + live.ReadsPerHour*max(planner.SessionGap-now.Sub(live.LastRequest).Abs(), 0).Hours()
}

// Subscribe starts to collect the demand for a shard that this node leads. onChange must not change the Service.
// isLocalReport is true if only the demand in this node's region has changed.
func (s *Service) Subscribe(shardName string, onChange func(isLocalReport bool)) *Subscription {
	subscription := &Subscription{name: shardName, onChange: onChange}
	s.subscriptions[shardName] = subscription
	s.RequestReports(subscription)
	return subscription
}

// Unsubscribe ends a subscription. It ignores nil.
func (s *Service) Unsubscribe(subscription *Subscription) {
	if subscription != nil && s.subscriptions[subscription.name] == subscription {
		delete(s.subscriptions, subscription.name)
	}
}

// IsComplete reports whether every live region has answered the subscription.
func (s *Service) IsComplete(subscription *Subscription) bool {
	return !slices.ContainsFunc(subscription.unanswered, func(owner topology.NodeID) bool {
		return s.config.Topology.Health(owner) == topology.Live
	})
}

// RequestReports subscribes at each region's slot owner, unless it has already. It ignores nil.
func (s *Service) RequestReports(subscription *Subscription) {
	if subscription == nil {
		return
	}
	var owners []topology.NodeID
	for _, region := range s.config.Topology.Regions() {
		if owner := s.findConfirmedTracker(region, subscription.name); owner != 0 {
			owners = append(owners, owner)
			if !slices.Contains(subscription.owners, owner) {
				subscription.unanswered = append(subscription.unanswered, owner)
			}
		}
	}
	subscription.owners = owners
	subscription.unanswered = slices.DeleteFunc(subscription.unanswered, func(owner topology.NodeID) bool { return !slices.Contains(owners, owner) })
	for _, owner := range subscription.unanswered {
		s.subscriptionBatches.Add(owner, subscription)
	}
}

// findConfirmedTracker is findTracker, but returns a substitute only once the owner has been silent for
// silenceConfirmationDelay. A node that resumes from a pause suspects all its peers for a round trip, and would
// otherwise connect to their substitutes, which are most nodes of the cluster.
func (s *Service) findConfirmedTracker(region, shardName string) topology.NodeID {
	owner, tracker := s.findOwner(region, shardName), s.findTracker(region, shardName)
	isConfirmed, isWatched := s.silentOwners[owner]
	if tracker == owner || isConfirmed {
		return tracker
	}
	if !isWatched {
		s.silentOwners[owner] = false
		s.watchSilentOwner(owner)
	}
	return owner
}

func (s *Service) watchSilentOwner(owner topology.NodeID) {
	s.config.Loop.NewTimer(func() {
		if s.config.Topology.Health(owner) != topology.Suspect {
			delete(s.silentOwners, owner)
			return
		}
		s.watchSilentOwner(owner)
		if s.silentOwners[owner] {
			return
		}
		s.silentOwners[owner] = true
		var names []string
		for name, subscription := range s.subscriptions {
			if slices.Contains(subscription.owners, owner) {
				names = append(names, name)
			}
		}
		s.requestNamedReports(names)
	}).Reset(silenceConfirmationDelay)
}

// requestNamedReports calls RequestReports in batches, for those of names that still have a subscription.
func (s *Service) requestNamedReports(names []string) {
	slices.Sort(names)
	eventloop.VisitInBatches(s.config.Loop, names, func(name string) {
		if subscription := s.subscriptions[name]; subscription != nil {
			s.RequestReports(subscription)
		}
	}, func() {})
}

// encodeSubscriptions leaves out an owner that has failed, or still regains its leases. RequestReports asks it again later.
func (s *Service) encodeSubscriptions(to topology.NodeID, subscriptions []*Subscription) ([]byte, []*Subscription) {
	isLive := s.config.Topology.Health(to) == topology.Live && (s.DefersSubscriptions == nil || !s.DefersSubscriptions(to))
	subscriptions = slices.DeleteFunc(subscriptions, func(subscription *Subscription) bool {
		return !isLive || s.subscriptions[subscription.name] != subscription || !slices.Contains(subscription.unanswered, to)
	})
	batch := &SubscriptionBatch{}
	for _, subscription := range subscriptions {
		batch.Shards = append(batch.Shards, []byte(subscription.name))
	}
	return peer.Marshal(batch), subscriptions
}

func (s *Subscription) markAnswered(from topology.NodeID) {
	s.unanswered = slices.DeleteFunc(s.unanswered, func(owner topology.NodeID) bool { return owner == from })
}

func (s *Service) receiveSubscriptionReply(from topology.NodeID, subscriptions []*Subscription, payload []byte) {
	s.serveReports(from, payload)
	for _, subscription := range subscriptions {
		subscription.markAnswered(from)
		if s.subscriptions[subscription.name] == subscription && s.IsComplete(subscription) {
			subscription.onChange(false)
		}
	}
}

func (s *Service) serveReports(from topology.NodeID, payload []byte) []byte {
	var batch ReportBatch
	sender, isKnown := s.config.Topology.Node(from)
	if batch.UnmarshalVT(payload) != nil || !isKnown {
		return nil
	}
	s.loads[sender.Region] = receivedLoad{batch.Load, s.config.Loop.Now()}
	reply := &ReportReply{}
	for index, report := range batch.Reports {
		if subscription := s.subscriptions[string(report.Shard)]; subscription != nil {
			if report.Prediction != nil {
				// It has all that an answer has, which may be queued behind those of thousands of idle shards.
				subscription.markAnswered(from)
			}
			s.applyReport(subscription, sender.Region, report)
		} else {
			reply.RejectedIndexes = append(reply.RejectedIndexes, uint32(index))
		}
	}
	return peer.Marshal(reply)
}

func (s *Service) applyReport(subscription *Subscription, regionName string, report *Report) {
	index := slices.IndexFunc(subscription.regions, func(region planner.Region) bool { return region.Name == regionName })
	if index < 0 {
		index = len(subscription.regions)
		subscription.regions = append(subscription.regions, planner.Region{Name: regionName})
	}
	region := &subscription.regions[index]
	if prediction := new(forecast.Prediction); report.Prediction != nil && prediction.UnmarshalBinary(report.Prediction) == nil {
		if region.Prediction = prediction; prediction.IsEmpty() {
			region.Prediction = nil
		}
	}
	if live := report.Live; live != nil {
		now := s.config.Clock.Now()
		region.Live = planner.Live{
			Start:          now.Add(-time.Duration(live.StartAge) * time.Second),
			LastRequest:    now.Add(-time.Duration(live.LastRequestAge) * time.Second),
			ReportedAt:     now,
			SilenceKnownAt: now.Add(ComputeReportDelay(s.config.Clock.Speed())),
			RequestCount:   int(live.RequestCount),
			ReadsPerHour:   sanitizeRate(live.ReadsPerHour), WritesPerHour: sanitizeRate(live.WritesPerHour),
			WaitShare: min(sanitizeRate(live.WaitShare), 1), MissShare: min(sanitizeRate(live.MissShare), 1),
		}
	}
	if s.IsComplete(subscription) {
		subscription.onChange(regionName == s.self.Region)
	}
}

// sanitizeRate maps a negative, infinite or undefined rate to 0.
func sanitizeRate(rate float32) float64 {
	if rate > 0 && rate <= math.MaxFloat32 {
		return float64(rate)
	}
	return 0
}
