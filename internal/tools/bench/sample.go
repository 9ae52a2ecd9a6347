package bench

import (
	"errors"
	"iter"
	"math"
	"net"
	"regexp"
	"sort"
	"sync"
	"time"

	"sunkv/internal/tools/history"
)

// earlyArrivalWindow separates a lease that came slightly late from one that did not come in time at all.
const earlyArrivalWindow = 10 * time.Minute

// newSample describes a request that has returned, without its error's text and its cause.
func (g *generator) newSample(sent *request) sample {
	w, row := g.workload, &g.plan.rows[sent.rowIndex]
	node := Node{Region: w.Regions[row.region]}
	if sent.nodeIndex >= 0 {
		node = g.nodes[row.region][sent.nodeIndex]
	}
	return sample{
		request: sent, row: row, key: g.plan.findKey(sent), floor: w.nearestRoundTrips[row.region],
		isMeasured: sent.scheduled >= g.measureStart, isFaulted: g.outages.isFaulted(node, sent.scheduled, sent.scheduled+sent.latency()),
		isMultiRegion: g.plan.isMultiRegion[row.shard], isArrivalRead: g.plan.isArrivalRead(sent),
	}
}

// listSamples yields the replayed requests in scheduled order. The sample is reused between iterations.
func (g *generator) listSamples() iter.Seq[*sample] {
	return func(yield func(*sample) bool) {
		w, writes := g.workload, g.plan.indexWrites()
		var current sample
		for index := range g.plan.requests {
			sent := &g.plan.requests[index]
			current = g.newSample(sent)
			current.errorText = g.errors.findText(sent.errorNumber)
			if !sent.kind.IsWrite() && sent.isSlow() {
				current.hasWriteRace = overlapsWrite(writes[current.key], sent)
				current.cause = current.classifySlowRead(w)
			}
			if !yield(&current) {
				return
			}
		}
	}
}

// classifySlowRead names the likely cause from what a client can see. A read that takes a round trip to the nearest
// region was forwarded, or waited for a lease.
func (s *sample) classifySlowRead(w *Workload) string {
	switch {
	case s.errorNumber != 0:
		return "error"
	case s.latency()-s.lag() < SlowThreshold:
		return "load generator lag"
	case s.hasWriteRace:
		return "write to the key in flight"
	case s.latency()-s.lag() < s.floor:
		return "local delay (queueing, garbage collection, lease wait)"
	case s.row.isFirstArrival && s.row.arrivalStart >= 0:
		return "remote: no earlier demand from the region"
	case s.isArrivalRead && s.scheduled < s.row.arrivalStart+w.ToRealOffset(w.ReplayStart.Add(earlyArrivalWindow)):
		return "remote: first 10 minutes of an arrival"
	case s.isArrivalRead:
		return "remote: minutes 10 to 60 of an arrival"
	case s.isMultiRegion:
		return "remote: multi-region shard, after the arrival"
	}
	return "remote or stalled: single-region shard"
}

// writeSpan is a write's scheduled time, and the latest reply to it or to an earlier write of its key.
type writeSpan struct {
	scheduled, latestReturn time.Duration
}

func (p *plan) indexWrites() map[history.Key][]writeSpan {
	writes := map[history.Key][]writeSpan{}
	for index := range p.requests {
		if sent := &p.requests[index]; sent.kind.IsWrite() {
			key, span := p.findKey(sent), writeSpan{sent.scheduled, sent.scheduled + sent.latency()}
			if earlier := writes[key]; len(earlier) > 0 {
				span.latestReturn = max(span.latestReturn, earlier[len(earlier)-1].latestReturn)
			}
			writes[key] = append(writes[key], span)
		}
	}
	return writes
}

// overlapsWrite reports whether one of writes was in flight when read was sent.
func overlapsWrite(writes []writeSpan, read *request) bool {
	called := read.scheduled + read.lag()
	count := sort.Search(len(writes), func(index int) bool { return writes[index].scheduled > called })
	return count > 0 && writes[count-1].latestReturn >= called
}

var numberPattern = regexp.MustCompile(`[0-9]+`)

// maskNumbers makes texts equal that differ only in a shard's number, a port or a duration.
func maskNumbers(text string) string { return numberPattern.ReplaceAllString(text, "N") }

// errorTable numbers error texts from 1, so that a request stores two bytes for its error.
type errorTable struct {
	mutex   sync.Mutex
	texts   []string
	numbers map[string]uint16
}

func (t *errorTable) internError(err error) uint16 {
	text := err.Error()
	if socketError, ok := errors.AsType[*net.OpError](err); ok {
		text = socketError.Op + ": " + socketError.Err.Error() // The full text has an ephemeral port.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.texts) >= math.MaxUint16-1:
		text = "other error"
	case len(t.texts) >= math.MaxUint16/2:
		text = maskNumbers(text)
	case t.numbers == nil:
		t.numbers = map[string]uint16{}
	}
	if t.numbers[text] == 0 {
		t.texts = append(t.texts, text)
		t.numbers[text] = uint16(len(t.texts))
	}
	return t.numbers[text]
}

// findText may be called only after the replay.
func (t *errorTable) findText(number uint16) string {
	if number == 0 {
		return ""
	}
	return t.texts[number-1]
}
