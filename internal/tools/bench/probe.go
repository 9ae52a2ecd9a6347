package bench

import (
	"context"
	"slices"
	"time"

	"sunkv/internal/tools/history"
)

const (
	canaryInterval    = 500 * time.Millisecond
	canaryWriterCount = 2
	// A canary shard has one string for its writers and one for a session probe.
	canaryKeyIndex  = streamCount
	sessionKeyIndex = streamCount + 1
)

// canaryWriter is a region that writes to a canary. Canary is an index of Workload.listCanaries.
type canaryWriter struct {
	Canary, Region int
}

func (w *Workload) listCanaryWriters() []canaryWriter {
	var writers []canaryWriter
	for index, canary := range w.listCanaries() {
		regions := w.sortByDistance(canary.homeRegion)
		for _, region := range regions[len(regions)-canaryWriterCount:] {
			writers = append(writers, canaryWriter{index, region})
		}
	}
	return writers
}

func (w *Workload) findSessionCanary(region int) int {
	return slices.IndexFunc(w.listCanaries(), func(canary shardLayout) bool { return canary.homeRegion == region })
}

// listWrittenCanaries returns the canaries to which the probes of region write.
func (w *Workload) listWrittenCanaries(region int) []int {
	canaries := []int{w.findSessionCanary(region)}
	for _, writer := range w.listCanaryWriters() {
		if writer.Region == region {
			canaries = append(canaries, writer.Canary)
		}
	}
	return canaries
}

// startProbes starts the canary writers and the session probes of the share's regions, if it is their first part.
func (g *generator) startProbes(ctx context.Context) {
	if g.share.PartIndex != 0 {
		return
	}
	w := g.workload
	writers := w.listCanaryWriters()
	for index, writer := range writers {
		if g.share.includesRegion(w.Regions[writer.Region]) {
			phase := canaryInterval * time.Duration(index) / time.Duration(len(writers))
			g.inFlight.Go(func() { g.runCanaryWriter(ctx, writer, phase) })
		}
	}
	for region, name := range w.Regions {
		if g.share.includesRegion(name) {
			g.inFlight.Go(func() { g.runSession(ctx, uint32(len(w.Shards)+w.findSessionCanary(region)), region) })
		}
	}
}

func (g *generator) runCanaryWriter(ctx context.Context, writer canaryWriter, phase time.Duration) {
	key := history.Key{Shard: uint32(len(g.workload.Shards) + writer.Canary), Index: canaryKeyIndex}
	for offset := phase; offset < g.workload.ReplayDuration(); offset += canaryInterval {
		if sleepUntil(ctx, g.origin.Add(offset)) != nil {
			return
		}
		g.inFlight.Go(func() {
			operation := g.newOperation(history.Set, key, writer.Region)
			if _, err := g.performOperation(&operation); err == nil {
				g.canaryMutex.Lock()
				defer g.canaryMutex.Unlock()
				g.canarySuccesses[writer] = append(g.canarySuccesses[writer], operation.Return)
			}
		})
	}
}

// runSession is a client that changes region after every request: it writes, then reads in two further regions.
func (g *generator) runSession(ctx context.Context, shard uint32, firstRegion int) {
	session := uint32(g.sessionCount.Add(1))
	regionCount := len(g.regions)
	for round, next := 0, g.origin; next.Sub(g.origin) < g.workload.ReplayDuration(); round++ {
		if sleepUntil(ctx, next) != nil {
			return
		}
		kind, key := history.Set, history.Key{Shard: shard, Index: sessionKeyIndex}
		if round/regionCount%2 == 1 {
			kind, key.Index = history.Append, 0
		}
		write := g.newOperation(kind, key, (firstRegion+round)%regionCount)
		write.Session = session
		_, _ = g.performOperation(&write) // The log has the outcome.
		g.readInSession(&write, (firstRegion+round+1)%regionCount)
		g.readInSession(&write, (firstRegion+round+2)%regionCount)
		next = time.Now().Add(canaryInterval)
	}
}

// readInSession reads the key of write from region, in the same session.
func (g *generator) readInSession(write *history.Operation, region int) {
	kind := history.Get
	if write.Kind.IsStream() {
		kind = history.ReadTail
	}
	read := g.newOperation(kind, write.Key, region)
	read.Session = write.Session
	_, _ = g.performOperation(&read) // The log has the outcome.
}
