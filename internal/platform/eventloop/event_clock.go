package eventloop

import "sunkv/internal/platform/mono"

// EventClock holds the time of the current event, so that the components which handle it agree on that time and share one clock read.
type EventClock struct {
	Source mono.Clock
	Now    mono.Time
}

// ReadClock sets Now from Source.
func (c *EventClock) ReadClock() { c.Now = c.Source.Now() }
