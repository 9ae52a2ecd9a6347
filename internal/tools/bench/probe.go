package bench

import (
	"context"
	"slices"
	"time"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

const (
	canaryInterval    = 500 * time.Millisecond
	canaryWriterCount = 2
	// A canary shard has one string for its writers and one for a session probe.
	canaryKeyIndex  = loadgen.StreamCount
	sessionKeyIndex = loadgen.StreamCount + 1
)

// canaryWriter is a region that writes to a canary. Canary is an index of Workload.listCanaries.
type canaryWriter struct {
	Canary, Region int
}

func (w *Workload) listCanaryWriters() []canaryWriter {
	var writers []canaryWriter
	for index, canary := range w.listCanaries() {
		regions := w.sortByDistance(canary.HomeRegion)
		for _, region := range regions[len(regions)-canaryWriterCount:] {
			writers = append(writers, canaryWriter{index, region})
		}
	}
	return writers
}

func (w *Workload) findSessionCanary(region int) int {
	return slices.IndexFunc(w.listCanaries(), func(canary loadgen.Shard) bool { return canary.HomeRegion == region })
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
		if loadgen.SleepUntil(ctx, g.Origin.Add(offset)) != nil {
			return
		}
		g.inFlight.Go(func() {
			operation := g.NewOperation(history.Set, key, writer.Region)
			if _, err := g.PerformOperation(&operation); err == nil {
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
	regionCount := len(g.Regions)
	for round, next := 0, g.Origin; next.Sub(g.Origin) < g.workload.ReplayDuration(); round++ {
		if loadgen.SleepUntil(ctx, next) != nil {
			return
		}
		kind, key := history.Set, history.Key{Shard: shard, Index: sessionKeyIndex}
		if round/regionCount%2 == 1 {
			kind, key.Index = history.Append, 0
		}
		write := g.NewOperation(kind, key, (firstRegion+round)%regionCount)
		write.Session = session
		_, _ = g.PerformOperation(&write) // The log has the outcome.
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
	read := g.NewOperation(kind, write.Key, region)
	read.Session = write.Session
	_, _ = g.PerformOperation(&read) // The log has the outcome.
}
