// Package forecast predicts the demand for one shard from one region. It is deterministic and has no goroutines or
// clocks: every time is a parameter, on the scenario's clock. No type is safe for concurrent use.
//
// A Model remembers in which 15-minute steps of the last four weeks users were present. The probability of presence
// on a coming day is the product of activityModel (will they come?) and shape (at what hours?), corrected by what has
// been seen today and merged with hints.
package forecast

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	formatVersion = 1
	hintBytes     = 24
	stepMinutes   = 15
	stepsPerHour  = 4
	stepsPerDay   = 96
	// historyDays counts today and the four weeks before it.
	historyDays = 29
	// HistoryDuration is the age beyond which demand no longer shows when users are present.
	HistoryDuration = historyDays * 24 * time.Hour

	// sessionGapMinutes is the silence after which demand counts as the start of a working day.
	sessionGapMinutes = 180
	// maxClockErrorMinutes is how far ahead of the clock recorded demand may plausibly lie.
	maxClockErrorMinutes = 180
	// A period of presence extends paddingGaps mean gaps, and at most maxPaddingMinutes, beyond its requests.
	paddingGaps       = 0.6
	maxPaddingMinutes = 90
)

// toMinute returns minutes since the Unix epoch, limited to the years 1971 to 3000 so that no index is negative.
func toMinute(instant time.Time) int32 {
	const minutesPerYear = 365 * 24 * 60
	return int32(min(max(instant.Unix()/60, minutesPerYear), 1030*minutesPerYear))
}

func toTime(minute int32) time.Time { return time.Unix(int64(minute)*60, 0).UTC() }

// Sample counts the requests in one interval.
type Sample struct {
	Start         time.Time
	Duration      time.Duration
	Reads, Writes float64
}

// End returns the end of the interval.
func (s Sample) End() time.Time { return s.Start.Add(s.Duration) }

func (s Sample) hasRequests() bool {
	return s.Reads >= 0 && s.Writes >= 0 && s.Reads+s.Writes > 0 && s.Reads+s.Writes < 1e18
}

// toMinutes returns the interval as at least one whole minute.
func (s Sample) toMinutes() (start, end int32) {
	start = toMinute(s.Start)
	return start, max(toMinute(s.End()), start+1)
}

// Model is the state for one shard in one region. The zero value is ready to use.
type Model struct {
	state modelState
	// hints is sorted by compareIntervals. A change replaces the slice, so a Model can be copied.
	hints []Hint
}

// modelState has exported fields for encoding/binary. Times are minutes since the Unix epoch, and 0 is never.
type modelState struct {
	Presence presenceRing
	Rates    rateProfile
	// InlineHints is only decoded. Hints are now encoded after the state.
	InlineHints [4]struct{ Start, End int32 }
	// FirstDemand and LastDemand are the start and the end of all recorded demand.
	FirstDemand, LastDemand int32
	// PresentUntil is the end of the presence inferred from live demand, which may lie in the future.
	PresentUntil int32
	// LastImport is the latest start of an imported row.
	LastImport int32
}

// ObserveLive records requests that the node counted. Call it in time order, for intervals of up to about Step.
// Intervals without requests need no call.
//
// Requests only sample presence, so short gaps between them are bridged, and the first and the last are padded in
// proportion to the mean gap.
func (m *Model) ObserveLive(region *Region, sample Sample) {
	if !sample.hasRequests() {
		return
	}
	s := &m.state
	start, end := sample.toMinutes()
	m.recoverFromFuture(region, end)
	padding := int32(min(paddingGaps*s.Rates.meanGapMinutes(), maxPaddingMinutes))
	presentFrom := start - padding
	if float64(start-s.LastDemand) <= s.Rates.computeBridgeMinutes() {
		presentFrom = min(start, s.LastDemand)
	}
	presentUntil := max(end+padding, s.PresentUntil)
	sample.Writes = min(sample.Writes, sample.Reads+s.Rates.computeWriteAllowance(end-max(start, s.LastDemand)))
	s.Rates.addRequests(start, end, sample)
	s.Rates.addPresence(max(presentFrom, s.PresentUntil), presentUntil)
	s.PresentUntil = presentUntil
	if padding <= stepMinutes {
		m.reportArrival(region, presentFrom)
	}
	m.markPresent(region, presentFrom, presentUntil)
	m.extendDemand(start, end)
}

// recoverFromFuture drops state that would block learning at the minute now, because the clock moved back or an
// imported row was dated far ahead.
func (m *Model) recoverFromFuture(region *Region, now int32) {
	s, step := &m.state, now/stepMinutes
	if s.PresentUntil > now+maxPaddingMinutes+maxClockErrorMinutes || s.Presence.Head > step+7*stepsPerDay {
		*s = modelState{}
	}
	if region.state.HeadDay > step/stepsPerDay+7 {
		*region = Region{}
	}
}

// ImportHistory records a history row, throughout which users were present. Rows should come in order of Start.
// Importing a row again changes nothing.
func (m *Model) ImportHistory(region *Region, sample Sample) {
	if !sample.hasRequests() {
		return
	}
	s := &m.state
	start, end := sample.toMinutes()
	m.reportArrival(region, start)
	if isNew := m.markPresent(region, start, end); isNew || start > s.LastImport {
		s.Rates.addRequests(start, end, sample)
		s.Rates.addPresence(start, end)
	}
	s.LastImport = max(s.LastImport, start)
	m.extendDemand(start, end)
}

func (m *Model) extendDemand(start, end int32) {
	s := &m.state
	if s.LastDemand = max(s.LastDemand, end); s.FirstDemand == 0 || start < s.FirstDemand {
		s.FirstDemand = start
	}
}

// markPresent marks the steps whose middle is in the interval, or else the nearest, and reports whether any is new.
func (m *Model) markPresent(region *Region, start, end int32) (isNew bool) {
	first, limit := roundToStep(start), roundToStep(end)
	if first == limit {
		first = (start + (end-start)/2) / stepMinutes
		limit = first + 1
	}
	for step := limit - 1; step >= max(first, limit-ringSteps); step-- {
		if m.state.Presence.set(step) {
			region.addPresence(step)
			isNew = true
		}
	}
	return isNew
}

func roundToStep(minute int32) int32 { return (minute + stepMinutes/2) / stepMinutes }

// reportArrival tells the region how the start of a punctual team's day compares with the week before.
func (m *Model) reportArrival(region *Region, start int32) {
	if start-m.state.LastDemand < sessionGapMinutes {
		return
	}
	step := roundToStep(start)
	weekOffset, ok := m.state.Presence.findArrivalNear(step - 7*stepsPerDay)
	for _, age := range [...]int32{6, 8} {
		offset, hasArrival := m.state.Presence.findArrivalNear(step - age*stepsPerDay)
		if ok && hasArrival && max(offset-weekOffset, weekOffset-offset) <= 1 {
			region.addArrival(step, -weekOffset)
			return
		}
	}
}

// LastDemand returns the end of the latest recorded demand, or the Unix epoch if there is none.
func (m *Model) LastDemand() time.Time { return toTime(m.state.LastDemand) }

// IsExpired reports whether the model holds nothing that affects a prediction, so that it can be deleted.
func (m *Model) IsExpired(now time.Time) bool {
	return toMinute(now)-m.state.LastDemand > historyDays*stepsPerDay*stepMinutes && len(m.ListHints(now)) == 0
}

// AppendBinary appends the model's encoding.
func (m *Model) AppendBinary(buffer []byte) ([]byte, error) {
	buffer, err := encodeState(buffer, &m.state)
	if err != nil || len(m.hints) == 0 {
		return buffer, err
	}
	return binary.Append(buffer, binary.LittleEndian, m.hints)
}

// MarshalBinary returns the model's encoding.
func (m *Model) MarshalBinary() ([]byte, error) { return m.AppendBinary(nil) }

// UnmarshalBinary decodes the output of MarshalBinary, and leaves m unchanged if that fails.
func (m *Model) UnmarshalBinary(data []byte) error {
	var state modelState
	stateBytes := min(1+binary.Size(&state), len(data))
	if err := decodeState(data[:stateBytes], &state); err != nil {
		return err
	}
	hints := make([]Hint, (len(data)-stateBytes+hintBytes-1)/hintBytes)
	if _, err := binary.Decode(data[stateBytes:], binary.LittleEndian, hints); err != nil {
		return fmt.Errorf("invalid hints in a forecast model: %w", err)
	}
	for _, inline := range state.InlineHints {
		hints = append(hints, Hint{Start: int64(inline.Start) * 60, End: int64(inline.End) * 60})
	}
	clear(state.InlineHints[:])
	if !state.Rates.isValid() || min(state.FirstDemand, state.LastDemand, state.PresentUntil, state.Presence.Head) < 0 {
		return errors.New("invalid forecast model: a rate or a time is out of range")
	}
	*m = Model{state: state}
	m.AddHints(toTime(0), hints...)
	return nil
}

func encodeState(buffer []byte, state any) ([]byte, error) {
	return binary.Append(append(buffer, formatVersion), binary.LittleEndian, state)
}

func decodeState(data []byte, state any) error {
	if size := 1 + binary.Size(state); len(data) != size || data[0] != formatVersion {
		return fmt.Errorf("invalid forecast state of %d bytes: expected %d bytes in format version %d", len(data), size, formatVersion)
	}
	_, err := binary.Decode(data[1:], binary.LittleEndian, state)
	return err
}
