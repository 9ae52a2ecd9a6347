package forecast

const (
	maxHints = 4
	// hintPresence is the probability that an announced event takes place.
	hintPresence = 0.8
	// Events start up to hintEarlyMinutes early. One that shows no demand is given up from hintLateMinutes on.
	hintEarlyMinutes = 45
	hintLateMinutes  = 60
)

// hint is an announced interval, in minutes since the Unix epoch.
type hint struct{ Start, End int32 }

// hintSet holds pending hints in no order. Past ones are free entries.
type hintSet [maxHints]hint

// add merges added into a hint that it touches, or else replaces a past hint. It never replaces a pending one.
func (s *hintSet) add(now int32, added hint) (isAdded bool) {
	if added.End <= now || added.End < added.Start {
		return true
	}
	var free *hint
	for index := range s {
		switch existing := &s[index]; {
		case existing.End <= now:
			free = existing
		case existing.Start <= added.End && added.Start <= existing.End:
			*existing = hint{min(existing.Start, added.Start), max(existing.End, added.End)}
			return true
		}
	}
	if free != nil {
		*free = added
	}
	return free != nil
}

func (s *hintSet) isPending(now int32) bool {
	return max(s[0].End, s[1].End, s[2].End, s[3].End) > now
}

// mergeInto raises presence, whose first step contains now, to what each hint implies.
func (s *hintSet) mergeInto(presence *[StepCount]float64, now, lastDemand int32) {
	for _, h := range s {
		if h.End <= now {
			continue
		}
		probability := hintPresence
		if overdue := float64(now-max(h.Start, lastDemand)-hintLateMinutes) / hintLateMinutes; overdue > 0 {
			probability /= 1 + 8*overdue*overdue
		}
		for index := range presence {
			if minute := (now/stepMinutes+int32(index))*stepMinutes + stepMinutes/2; minute < h.End+stepMinutes {
				ramp := min(max(1-float64(h.Start-minute)/hintEarlyMinutes, 0), 1)
				presence[index] = max(presence[index], probability*ramp*ramp)
			}
		}
	}
}
