// Package balancing moves hash slots between the nodes of a region, so that their disk use follows their capacity and no
// node is overloaded. It only edits the slot map: the placement controller then moves the replicas.
//
// Nothing here affects correctness. Two coordinators of one region cost at most superfluous moves.
package balancing

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	roundInterval = 10 * time.Second
	reportTimeout = 2 * time.Second
	// lastReportLifetime is how long the last report of a failed node stands for the data that its repair will bring.
	lastReportLifetime = 2 * time.Hour
)

// Membership is the part of membership.Service that balancing uses.
type Membership interface {
	Self() topology.Node
	Health(topology.NodeID) topology.Health
	Layout() *clusterstate.Layout
	SubmitUpdate(edit func(*clusterstate.Editor) error, done func(error))
}

// Config holds a Service's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Membership Membership
	Host       shard.Host
	DiskSpace  *diskspace.Ledger
	Versions   *version.Gate
	// CountCopyBytes returns the user data in this node's retained and staged copies.
	CountCopyBytes func() uint64
	Logger         *slog.Logger
}

type reportSet map[topology.NodeID]*Report

type timedReport struct {
	*Report
	receiptTime mono.Time
}

// Service reports this node's slots, and coordinates its region while it is the first live node there. Its methods must be
// called on the event loop.
type Service struct {
	config      Config
	meter       meter
	reports     *peer.Method
	timer       eventloop.Timer
	planner     planner
	lastReports map[topology.NodeID]timedReport
}

// New returns a Service that answers requests for its report.
func New(config Config) *Service {
	s := &Service{config: config, lastReports: make(map[topology.NodeID]timedReport)}
	s.meter = meter{config: &s.config, counts: make(map[uint16]int64), windowStart: config.Loop.Now()}
	s.reports = peer.NewMethod(config.Loop, config.Network, peer.KindBaseBalancing, s.meter.serveReport)
	s.timer = config.Loop.NewTimer(s.runRound)
	config.Host.Observe(&s.meter)
	return s
}

// ScheduleRound starts the periodic rounds.
func (s *Service) ScheduleRound() { s.timer.Reset(eventloop.AlignDelay(s.config.Loop, roundInterval)) }

func (s *Service) isCoordinator(region *clusterstate.Region) bool {
	index := slices.IndexFunc(region.Working, func(member *clusterstate.Member) bool {
		return s.config.Membership.Health(member.NodeID()) == topology.Live
	})
	return index >= 0 && region.Working[index].NodeID() == s.config.Membership.Self().ID
}

func (s *Service) runRound() {
	s.meter.sampleCapacity() // The only node of a region gets no request for a report before its first move.
	layout, regionName := s.config.Membership.Layout(), s.config.Membership.Self().Region
	region := layout.Regions[regionName]
	if region == nil || len(region.Working) < 2 || layout.Settings.PauseBalancing || !s.isCoordinator(region) {
		s.planner.starts = nil
		s.ScheduleRound()
		return
	}
	s.collectReports(region.Working, func(reports reportSet) {
		now := s.config.Loop.Now()
		for id, report := range reports {
			if _, isKnown := s.lastReports[id]; !isKnown {
				s.planner.lastMoves = nil // An added node changes every target.
			}
			s.lastReports[id] = timedReport{report, now}
		}
		model := s.buildModel(s.config.Membership.Layout().Regions[regionName], reports, nil)
		s.planner.plan(model, now)
		if len(model.moves) == 0 {
			s.ScheduleRound()
		} else {
			s.commitMoves(model.moves)
		}
	})
}

func (s *Service) commitMoves(moves []move) {
	s.config.Membership.SubmitUpdate(func(e *clusterstate.Editor) error {
		e.MoveSlots(convertMoves(moves))
		return nil
	}, func(err error) {
		s.ScheduleRound()
		if err != nil {
			s.config.Logger.Warn("cannot move slots", "error", err)
			return
		}
		s.planner.recordMoves(moves, s.config.Loop.Now())
		state := s.config.Membership.Layout().State
		for _, moved := range moves {
			s.config.Logger.Info("moving slots", "first", moved.first, "last", moved.last, "from", state.FindMember(moved.from).GetName(),
				"to", state.FindMember(moved.to).GetName(), "cause", moved.cause, "bytes", moved.bytes, "load", moved.load)
		}
	})
}

func convertMoves(moves []move) (converted []clusterstate.SlotMove) {
	for _, moved := range moves {
		converted = append(converted, clusterstate.SlotMove{First: moved.first, Last: moved.last, From: moved.from, To: moved.to})
	}
	return converted
}

// collectReports yields the reports of those members that are not silent and answer in time.
func (s *Service) collectReports(members []*clusterstate.Member, done func(reportSet)) {
	reports, pendingCount := make(reportSet), 1
	finishCall := func() {
		if pendingCount--; pendingCount == 0 {
			done(reports)
		}
	}
	for _, member := range members {
		if s.config.Membership.Health(member.NodeID()).IsSilent() {
			continue
		}
		pendingCount++
		s.reports.Call(member.NodeID(), peer.ClassReplication, nil, reportTimeout, func(reply []byte, err error) {
			if report := new(Report); err == nil && report.UnmarshalVT(reply) == nil {
				reports[member.NodeID()] = report
			}
			finishCall()
		})
	}
	s.config.Loop.Defer(finishCall)
}

// buildModel describes the active nodes of region that have reported, and those in leavingNames, which get no capacity.
// region may be nil.
func (s *Service) buildModel(region *clusterstate.Region, reports reportSet, leavingNames []string) *regionModel {
	slots := make([]slotModel, topology.SlotCount)
	if region == nil {
		return newRegionModel(nil, slots)
	}
	nodes, compressionRatio := make([]*nodeModel, len(region.ByPosition)), reports.computeCompressionRatio()
	for _, member := range region.Working {
		report := reports[member.NodeID()]
		for _, usage := range report.GetSlots() {
			slot := &slots[usage.Slot%topology.SlotCount]
			slot.weight = slot.add(weight{usage.Bytes, usage.Load})
		}
		for slot := range member.EarlierSlotMap().All() {
			slots[slot].isFrozen = true
		}
		if slices.Contains(leavingNames, member.Name) {
			nodes[member.Position] = &nodeModel{id: member.NodeID()}
		} else if report != nil && clusterstate.IsActive(member) {
			nodes[member.Position] = &nodeModel{id: member.NodeID(), capacityBytes: report.computeCapacityBytes(compressionRatio)}
		}
	}
	s.addUnrepairedBytes(slots, region, reports)
	for slot, position := range region.Slots.All() {
		if node := nodes[position]; node != nil {
			node.slots = append(node.slots, slot)
		}
	}
	return newRegionModel(slices.DeleteFunc(nodes, func(node *nodeModel) bool { return node == nil }), slots)
}

// addUnrepairedBytes raises the slots of failed nodes to their last known size, so that they leave a substitute that is too small before they are copied.
func (s *Service) addUnrepairedBytes(slots []slotModel, region *clusterstate.Region, reports reportSet) {
	maps.DeleteFunc(s.lastReports, func(_ topology.NodeID, last timedReport) bool {
		return s.config.Loop.Now().Sub(last.receiptTime) > lastReportLifetime
	})
	for _, member := range region.ByPosition {
		if reports[member.NodeID()] != nil {
			continue
		}
		for _, usage := range s.lastReports[member.NodeID()].GetSlots() {
			slot := &slots[usage.Slot%topology.SlotCount]
			slot.bytes = max(slot.bytes, usage.Bytes)
		}
	}
}

// DescribeSlots returns this node's slots and their moves.
func (s *Service) DescribeSlots() adminapi.SlotSummary {
	report := s.meter.measureCapacity()
	layout, summary := s.config.Membership.Layout(), adminapi.SlotSummary{CapacityBytes: report.computeCapacityBytes(report.CompressionRatio)}
	self := layout.State.FindMember(s.config.Membership.Self().ID)
	if self == nil || self.IsUnlisted() {
		return summary
	}
	region, position, incoming := layout.Regions[self.Region], int(self.Position), make(map[uint16]bool)
	for _, member := range region.Working {
		for slot := range member.EarlierSlotMap().All() {
			if region.Slots.Find(slot) == position {
				incoming[slot] = true
			}
		}
	}
	summary.OwnedCount, summary.IncomingCount, summary.OutgoingCount = region.Slots.CountSlots()[position], len(incoming), self.EarlierSlotMap().CountSlots()[position]
	return summary
}
