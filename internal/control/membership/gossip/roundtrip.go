package gossip

import (
	"slices"
	"time"

	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// sampleWindow is how long a round trip counts toward the minimum, at least.
	sampleWindow = 30 * time.Second
	// minSampleCount discounts the first heartbeat, which waits for the connection to be set up.
	minSampleCount = 2
	// A round trip is reported again once it has changed by a tenth and by minRoundTripChange.
	minRoundTripChange = 2 * time.Millisecond
	// delayedRoundTrip is beyond that of any healthy link.
	delayedRoundTrip = 750 * time.Millisecond
)

// roundTrips holds this node's measurements, and the matrix that one reporter in each region contributes a row to.
type roundTrips struct {
	samples map[string]*samples
	matrix  map[regionPair]time.Duration
}

// samples is the smallest round trip to one region, in the current window and in the one before.
type samples struct {
	count             int
	windowStart       mono.Time
	current, previous time.Duration
}

func (s *Service) observeRoundTrip(node topology.NodeID, roundTrip time.Duration) {
	member := s.layout.State.FindMember(node)
	if member == nil || member.Region == s.config.Self.Region {
		return
	}
	now, roundTrip := s.config.Loop.Now(), max(roundTrip, time.Microsecond)
	window := s.roundTrips.samples[member.Region]
	if window == nil {
		window = &samples{windowStart: now, current: roundTrip, previous: roundTrip}
		s.roundTrips.samples[member.Region] = window
	}
	if now.Sub(window.windowStart) >= sampleWindow {
		window.windowStart, window.previous, window.current = now, window.current, roundTrip
	}
	window.current = min(window.current, roundTrip)
	if window.count++; window.count == minSampleCount {
		s.scheduleView()
	}
}

// measureRoundTrips returns this region's row of the matrix. It is nil unless this node is the first of its region that
// is not suspect, and has measured every region that is not suspect.
func (s *Service) measureRoundTrips() []*RoundTrip {
	v := s.view.Load()
	home := v.Regions[s.config.Self.Region]
	if home == nil {
		return nil
	}
	first := slices.IndexFunc(home.Working, func(member *clusterstate.Member) bool { return !v.Suspects[member.NodeID()] })
	if first < 0 || home.Working[first].NodeID() != s.config.Self.ID {
		return nil
	}
	var row []*RoundTrip
	for _, name := range v.RegionNames {
		window, counterpart := s.roundTrips.samples[name], v.Regions[name].FindCounterpart(home, s.self.GetPosition())
		switch {
		case name == s.config.Self.Region:
			row = append(row, &RoundTrip{Region: name})
		case window != nil && window.count >= minSampleCount:
			row = append(row, &RoundTrip{Region: name, Microseconds: uint32(min(window.current, window.previous).Microseconds())})
		case counterpart != nil && !v.Suspects[counterpart.NodeID()]:
			return s.findReport(s.config.Self.ID).RoundTrips
		}
	}
	return row
}

func (r *RoundTrip) toDuration() time.Duration {
	return time.Duration(r.Microseconds) * time.Microsecond
}

func areSimilar(a, b []*RoundTrip) bool {
	return slices.EqualFunc(a, b, func(a, b *RoundTrip) bool {
		change := (a.toDuration() - b.toDuration()).Abs()
		return a.Region == b.Region && (change < minRoundTripChange || change < b.toDuration()/10)
	})
}

// recordRoundTrips adds a report's row to the matrix. The entry without a duration names the row's region.
func (s *Service) recordRoundTrips(report *Report) {
	index := slices.IndexFunc(report.RoundTrips, func(entry *RoundTrip) bool { return entry.Microseconds == 0 })
	if index < 0 {
		return
	}
	from := report.RoundTrips[index].Region
	for _, entry := range report.RoundTrips {
		s.roundTrips.matrix[regionPair{from, entry.Region}] = entry.toDuration()
	}
}

// isMatrixComplete reports whether the row of every live region has arrived. A delayed region's row can take seconds, in
// which this node would not be ready, so it is not awaited.
func (s *Service) isMatrixComplete(regionHealth map[string]topology.Health) bool {
	for _, name := range s.layout.RegionNames {
		window := s.roundTrips.samples[name]
		isDelayed := window != nil && window.count >= minSampleCount && min(window.current, window.previous) >= delayedRoundTrip
		if _, hasRow := s.roundTrips.matrix[regionPair{name, name}]; !hasRow && !isDelayed && regionHealth[name] == topology.Live {
			return false
		}
	}
	return s.self != nil
}
