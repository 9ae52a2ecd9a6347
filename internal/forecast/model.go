// Package forecast predicts the demand for one shard from one region. It is deterministic and has no goroutines or
// clocks: every time is a parameter, on the scenario's clock. No type is safe for concurrent use.
package forecast

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

const (
	formatVersion = 1
	stepMinutes   = 15
	stepsPerDay   = 96
	historySteps  = 28 * stepsPerDay
	maxHints      = 4
)

func toMinute(instant time.Time) int32 { return int32(instant.Unix() / 60) }

func toTime(minute int32) time.Time { return time.Unix(int64(minute)*60, 0).UTC() }

// Sample counts the requests in one interval.
type Sample struct {
	Start         time.Time
	Duration      time.Duration
	Reads, Writes float64
}

// End returns the end of the interval.
func (s Sample) End() time.Time { return s.Start.Add(s.Duration) }

// Region is the state that all models on one node share. The zero value is ready to use.
type Region struct {
	state struct{ Reads, Writes float64 }
}

// MarshalBinary encodes the region.
func (r *Region) MarshalBinary() ([]byte, error) { return encodeState(nil, &r.state) }

// UnmarshalBinary decodes the output of MarshalBinary.
func (r *Region) UnmarshalBinary(data []byte) error { return decodeState(data, &r.state) }

// Model is the state for one shard in one region. It holds no pointers, and the zero value is ready to use.
type Model struct {
	state struct {
		Presence              [historySteps / 8]uint8
		FirstStep, LastStep   int32
		LastImport            int32
		Reads, Writes, Active float32
		Hints                 [maxHints][2]int32
	}
}

// ObserveLive records requests that the node counted. Call it in time order, for intervals of up to about Step.
// Intervals without requests need no call.
func (m *Model) ObserveLive(region *Region, sample Sample) {
	if sample.Reads+sample.Writes <= 0 {
		return
	}
	if gap := sample.Start.Sub(m.LastDemand()); gap > 0 && gap < 2*time.Hour {
		sample.Start, sample.Duration = sample.Start.Add(-gap), sample.Duration+gap
	}
	m.record(region, sample, true)
}

// ImportHistory records a history row, throughout which users were present. Rows should come in order of Start.
// Importing a row again changes nothing.
func (m *Model) ImportHistory(region *Region, sample Sample) {
	if sample.Reads+sample.Writes <= 0 {
		return
	}
	m.record(region, sample, toMinute(sample.Start) > m.state.LastImport)
	m.state.LastImport = max(m.state.LastImport, toMinute(sample.Start))
}

func (m *Model) record(region *Region, sample Sample, isNew bool) {
	s := &m.state
	first, last := toMinute(sample.Start)/stepMinutes, toMinute(sample.Start.Add(sample.Duration))/stepMinutes
	for step := max(s.LastStep, last-historySteps) + 1; step <= last; step++ {
		s.Presence[step%historySteps/8] &^= 1 << (step % 8)
	}
	if s.LastStep = max(s.LastStep, last); s.FirstStep == 0 || first < s.FirstStep {
		s.FirstStep = first
	}
	for step := max(first, s.LastStep-historySteps+1); step <= last; step++ {
		s.Presence[step%historySteps/8] |= 1 << (step % 8)
	}
	if isNew {
		s.Reads, s.Writes, s.Active = s.Reads+float32(sample.Reads), s.Writes+float32(sample.Writes), s.Active+float32(sample.Duration.Hours())
		region.state.Reads, region.state.Writes = region.state.Reads+sample.Reads, region.state.Writes+sample.Writes
	}
}

// AddHint announces demand from start to end. A model keeps four hints, and reports false if all are still pending.
func (m *Model) AddHint(now, start, end time.Time) bool {
	added := [2]int32{toMinute(start), toMinute(end)}
	for index, hint := range m.state.Hints {
		if hint == added || hint[1] < toMinute(now) {
			m.state.Hints[index] = added
			return true
		}
	}
	return false
}

// LastDemand returns about when demand was last recorded.
func (m *Model) LastDemand() time.Time { return toTime(m.state.LastStep * stepMinutes) }

// IsExpired reports whether the model holds nothing that affects a prediction, so that it can be deleted.
func (m *Model) IsExpired(now time.Time) bool {
	for _, hint := range m.state.Hints {
		if hint[1] > toMinute(now) {
			return false
		}
	}
	return toMinute(now)/stepMinutes-m.state.LastStep > historySteps
}

// Predict returns the outlook from now on, and the time at which to predict again even if no demand is observed.
// Predict again after new demand or a hint too, and send the result if it Supersedes the last one sent.
func (m *Model) Predict(region *Region, now time.Time) (outlook Outlook, refreshAt time.Time) {
	s := &m.state
	reads, writes := 20.0, 20*region.state.Writes/max(region.state.Reads, 1)
	if s.Active > 0 {
		reads, writes = float64(s.Reads/s.Active), float64(s.Writes/s.Active)
	}
	return NewOutlook(now, func(instant time.Time) Point {
		presence := m.estimatePresence(toMinute(instant)/stepMinutes, toMinute(now)/stepMinutes)
		for _, hint := range s.Hints {
			if minute := toMinute(instant); minute >= hint[0]-stepMinutes && minute < hint[1] {
				presence = max(presence, 0.7)
			}
		}
		return Point{Presence: presence, ReadsPerHour: presence * reads, WritesPerHour: presence * writes}
	}), now.Add(4 * time.Hour)
}

func (m *Model) estimatePresence(step, nowStep int32) float64 {
	s := &m.state
	isWeekend := func(step int32) bool { return (step/stepsPerDay+3)%7 >= 5 }
	present, total := 0.0, 0.3
	for past := step - stepsPerDay; past >= max(s.FirstStep-stepsPerDay/2, nowStep-historySteps+2); past -= stepsPerDay {
		weight := 0.02
		if past >= nowStep {
			continue
		} else if (step-past)%(7*stepsPerDay) == 0 {
			weight = 3
		} else if isWeekend(past) == isWeekend(step) {
			weight = 1
		}
		total += weight
		for near := past - 1; near <= min(past+1, s.LastStep); near++ {
			present += weight * float64(s.Presence[near%historySteps/8]>>(near%8)&1) / 3
		}
	}
	return math.Min(present/total, 1)
}

// AppendBinary appends the model's encoding.
func (m *Model) AppendBinary(buffer []byte) ([]byte, error) { return encodeState(buffer, &m.state) }

// MarshalBinary returns the model's encoding.
func (m *Model) MarshalBinary() ([]byte, error) { return m.AppendBinary(nil) }

// UnmarshalBinary decodes the output of MarshalBinary.
func (m *Model) UnmarshalBinary(data []byte) error { return decodeState(data, &m.state) }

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
