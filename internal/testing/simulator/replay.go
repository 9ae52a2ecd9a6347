package simulator

import "sunkv/internal/platform/eventloop"

// replayHidingLoop sets simulation.isSalvaging during each job of eventloop.QueueBulk. The only one that applies entries is
// the replay of a removed replica's log into its archive, which includes entries that never committed.
type replayHidingLoop struct {
	eventloop.Loop
	simulation *simulation
}

// Submit implements eventloop.Loop.
func (l replayHidingLoop) Submit(queue eventloop.Queue, work func() error, done func()) {
	if queue != eventloop.QueueBulk {
		l.Loop.Submit(queue, work, done)
		return
	}
	l.Loop.Submit(queue, func() error {
		wasSalvaging := l.simulation.isSalvaging
		l.simulation.isSalvaging = true
		defer func() { l.simulation.isSalvaging = wasSalvaging }()
		return work()
	}, done)
}
