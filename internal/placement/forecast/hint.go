package forecast

import (
	"cmp"
	"slices"
	"time"
)

const (
	// hintPresence is the probability that an announced event takes place.
	hintPresence = 0.8
	// Events start up to hintEarlyMinutes early. One that shows no demand is given up from hintLateMinutes on.
	hintEarlyMinutes = 45
	hintLateMinutes  = 60
)

// Hint announces demand. Its fields are part of the stored format.
type Hint struct {
	// Start and End are seconds since the Unix epoch.
	Start, End int64
	// ReadsPerHour is 0 if the volume is to follow from the shard's own rates.
	ReadsPerHour float64
}

func compareIntervals(a, b Hint) int {
	return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
}

// AddHints adds hints, each of which replaces one with the same interval. It drops those that have ended.
func (m *Model) AddHints(now time.Time, added ...Hint) {
	hints := slices.Concat(m.hints, added)
	slices.Reverse(hints)
	slices.SortStableFunc(hints, compareIntervals)
	m.hints = slices.CompactFunc(hints, func(a, b Hint) bool { return compareIntervals(a, b) == 0 })
	m.hints = m.ListHints(now)
}

// ListHints returns a copy of the hints that have not ended, in order of Start.
func (m *Model) ListHints(now time.Time) (hints []Hint) {
	for _, hint := range m.hints {
		if hint.End > now.Unix() {
			hints = append(hints, hint)
		}
	}
	return hints
}

// RemoveHints removes the hints that match.
func (m *Model) RemoveHints(matches func(Hint) bool) {
	m.hints = slices.DeleteFunc(slices.Clone(m.hints), matches)
}

// mergeHints raises presence and the prediction's rates, whose first step contains the minute now, to what each hint implies.
func (m *Model) mergeHints(presence *[StepCount]float64, prediction *Prediction, now int32) {
	for _, hint := range m.hints {
		start, end := toMinute(time.Unix(hint.Start, 0)), toMinute(time.Unix(hint.End, 0))
		if start > now+StepCount*stepMinutes+hintEarlyMinutes {
			return
		}
		if end <= now {
			continue
		}
		probability := hintPresence
		if overdue := float64(now-max(start, m.state.LastDemand)-hintLateMinutes) / hintLateMinutes; overdue > 0 {
			probability /= 1 + 8*overdue*overdue
		}
		for index := range presence {
			minute := (now/stepMinutes+int32(index))*stepMinutes + stepMinutes/2
			ramp := min(1-float64(start-minute)/hintEarlyMinutes, 1)
			if ramp <= 0 || minute >= end+stepMinutes {
				continue
			}
			presence[index] = max(presence[index], probability*ramp*ramp)
			if block := index / stepsPerRate; hint.ReadsPerHour == 0 {
				prediction.unsizedBlocks |= 1 << block
			} else {
				prediction.readRates[block] = max(prediction.readRates[block], encodeRate(hint.ReadsPerHour))
			}
		}
	}
}

// HasUnsizedHint reports whether a hint without a volume lies within the prediction.
func (o *Prediction) HasUnsizedHint() bool { return o.unsizedBlocks != 0 }

// SizeHints returns the prediction with at least readsPerHour during each hint without a volume.
func (o *Prediction) SizeHints(readsPerHour float64) Prediction {
	sized := *o
	for block := range sized.readRates {
		if o.unsizedBlocks>>block&1 != 0 {
			sized.readRates[block] = max(o.readRates[block], encodeRate(readsPerHour))
		}
	}
	return sized
}

// MaxReadsPerHour returns the highest expected rate of any step.
func (o *Prediction) MaxReadsPerHour() (rate float64) {
	for index := range StepCount {
		rate = max(rate, o.AtStep(index).ReadsPerHour)
	}
	return rate
}
