package node

import (
	"encoding/json"
	"io"

	"sunkv/internal/platform/mono"
)

// NewSupervisedClock returns a clock that applies each JSON mono.ClockFault read from supervisor. It waits for the
// first one, and calls onEnd when supervisor ends.
func NewSupervisedClock(supervisor io.Reader, onEnd func()) mono.Clock {
	clock, decoder := mono.NewFaultyClock(mono.NewSystemClock()), json.NewDecoder(supervisor)
	applyNextFault := func() bool {
		var fault mono.ClockFault
		if decoder.Decode(&fault) != nil {
			return false
		}
		clock.SetFault(fault)
		return true
	}
	isOpen := applyNextFault()
	go func() {
		for isOpen {
			isOpen = applyNextFault()
		}
		onEnd()
	}()
	return clock
}
