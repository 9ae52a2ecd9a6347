package planner

import "math"

const (
	// minConditionalSavingMs is the least gain for which a leader sends a conditional commit.
	minConditionalSavingMs = 15
	// visibilityMarginMs is what clock error bounds and slack add to a write with a visibility time.
	visibilityMarginMs = 5
)

// WritePath gives the latency of a shard's writes and the waits of its reads, for one leader with its voters and lease
// holders. It leaves out disks, processing and queues.
type WritePath struct {
	leader int
	// roundTripMs holds the round trips from the leader.
	roundTripMs []float64
	// holders includes the leader. farthest is the most distant of the others, or NoRegion.
	holders  RegionSet
	farthest int
	// farthestMs and secondFarthestMs are the two longest round trips to holders.
	farthestMs, secondFarthestMs float64
	// partner is the nearest other voter. partnerMs and secondPartnerMs are the two shortest round trips to other voters.
	partner                    int
	partnerMs, secondPartnerMs float64
	hasBoundedClocks           bool
}

// NewWritePath returns the WritePath of leader. voters and readers may include it.
func (input *Input) NewWritePath(leader int, voters, readers RegionSet) WritePath {
	path := WritePath{
		leader: leader, roundTripMs: input.RoundTripMs[leader], holders: RegionSet(0).With(leader), farthest: NoRegion,
		partner: NoRegion, partnerMs: math.Inf(1), secondPartnerMs: math.Inf(1), hasBoundedClocks: input.HasBoundedClocks,
	}
	for voter := range voters.Without(leader).All() {
		if voterMs := path.roundTripMs[voter]; voterMs < path.partnerMs {
			path.partner, path.partnerMs, path.secondPartnerMs = voter, voterMs, path.partnerMs
		} else {
			path.secondPartnerMs = min(path.secondPartnerMs, voterMs)
		}
	}
	if path.partner == NoRegion {
		path.partnerMs, path.secondPartnerMs = 0, 0
	}
	for reader := range readers.Without(leader).All() {
		path.addReader(reader)
	}
	return path
}

func (w *WritePath) addReader(region int) {
	if w.holders = w.holders.With(region); w.roundTripMs[region] >= w.farthestMs {
		w.farthest, w.farthestMs, w.secondFarthestMs = region, w.roundTripMs[region], w.farthestMs
	} else {
		w.secondFarthestMs = max(w.secondFarthestMs, w.roundTripMs[region])
	}
}

// CommitMs returns the leader's wait for the quorum and for every holder.
func (w *WritePath) CommitMs() float64 { return max(w.partnerMs, w.farthestMs) }

// conditionalSavingMs returns how much sooner than the commit the farthest holder gets a conditional commit, which
// does not wait for that holder.
func (w *WritePath) conditionalSavingMs() float64 {
	quorumMs := w.partnerMs
	if w.partner == w.farthest {
		quorumMs = w.secondPartnerMs
	}
	if savingMs := w.CommitMs() - max(quorumMs, w.secondFarthestMs); savingMs >= minConditionalSavingMs {
		return savingMs
	}
	return 0
}

// WriteMs returns the latency of a write from the region writer. With bounded clocks, it takes every write of a shard
// with readers to have a visibility time.
func (w *WritePath) WriteMs(writer int) float64 {
	commitMs, writerMs := w.CommitMs(), w.roundTripMs[writer]
	switch {
	case w.hasBoundedClocks && w.farthest != NoRegion:
		if w.holders.Has(writer) {
			writerMs /= 2
		}
		return writerMs + max(commitMs+w.secondFarthestMs/2, commitMs-w.conditionalSavingMs()+w.farthestMs/2) + visibilityMarginMs
	case writer == w.farthest:
		return writerMs + commitMs - w.conditionalSavingMs()
	}
	return writerMs + commitMs
}

// WaitMs returns for how long a write from the region writer blocks the reads of its keys at the holder reader.
func (w *WritePath) WaitMs(reader, writer int) float64 {
	switch {
	case w.hasBoundedClocks:
		return 0
	case writer != w.farthest:
		return w.roundTripMs[reader]
	case reader == w.farthest:
		return w.roundTripMs[reader] - w.conditionalSavingMs()
	}
	return w.roundTripMs[reader] + w.conditionalSavingMs()
}
