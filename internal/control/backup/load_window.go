package backup

const (
	// chunkWeight is the weight of a full chunk, which takes chunkDuration of a link's budget.
	chunkWeight = 64
	// maxLoadWeight keeps the wait for permits far below permitTimeout, and the loads in flight within 64 MiB.
	maxLoadWeight = 256 * chunkWeight
)

// loadWindow bounds the loads that all restores of this node have in flight, and admits them in order of arrival.
type loadWindow struct {
	weight  int
	waiting []waitingLoad
}

type waitingLoad struct {
	weight int
	start  func()
}

// acquire calls start once weight fits. Each restore has at most one call waiting.
func (w *loadWindow) acquire(weight int, start func()) {
	w.waiting = append(w.waiting, waitingLoad{weight: weight, start: start})
	w.release(0)
}

func (w *loadWindow) release(weight int) {
	for w.weight -= weight; len(w.waiting) > 0 && w.weight < maxLoadWeight; {
		first := w.waiting[0]
		w.waiting[0], w.waiting, w.weight = waitingLoad{}, w.waiting[1:], w.weight+first.weight
		first.start()
	}
}
