package prefill

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordcache"
)

const (
	maxRequestPartCount = 256
	// The sizes of parts are estimates, so the limit of a request differs from them by up to packingFactor.
	packingFactor = 3
	// accessWorkBytes is the work of one lookup in a cache, or of passing one record.
	accessWorkBytes = 256
)

// cacheProbe is the kv.PartReader of a cache. It finds out what a part still lacks, so that nothing is fetched twice.
type cacheProbe struct {
	*recordcache.Reader
	// position is the last key or bound that an access has reached.
	position []byte
	// workBytes grows by about 1 MiB per millisecond of processor time.
	workBytes int
}

func (p *cacheProbe) OmitRecord() {}

func (p *cacheProbe) moveTo(position []byte) {
	if p.workBytes += accessWorkBytes; !p.IsMiss() {
		p.position = append(p.position[:0], position...)
	}
}

func (p *cacheProbe) Get(key []byte) (value []byte, found bool) {
	p.moveTo(key)
	return p.Reader.Get(key)
}

func (p *cacheProbe) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	p.moveTo(lower)
	if reverse {
		p.moveTo(upper)
	}
	p.Reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
		p.moveTo(key)
		return visit(key, value)
	})
}

// request is a Request in flight.
type request struct {
	source     *sourceQueue
	limitBytes int
	parts      []kv.Part
	// missHashes are its keys in Transfer.requestsByMiss. deferredParts have missed at the same positions, and wait for the reply.
	missHashes    []uint64
	deferredParts []kv.Part
}

// sendRequest requests the first parts that the cache lacks, and returns the work of finding them.
func (t *Transfer) sendRequest(limitBytes int) (workBytes int) {
	sent, probe, estimatedBytes := &request{source: t.source}, &cacheProbe{workBytes: accessWorkBytes}, 0.0
	// On an idle link, a part that does not fit costs a round trip. On a busy one, a short reply wastes budget.
	utilization := t.source.computeUtilization()
	packedBytes := float64(limitBytes) * math.Pow(packingFactor, 2*utilization*utilization-1)
	for len(sent.parts) < maxRequestPartCount && estimatedBytes < packedBytes && probe.workBytes < maxStepWorkBytes {
		part, found := t.findWorthwhilePart()
		if !found {
			break
		}
		t.queue.DeleteMin()
		if missHash, isMiss := t.probePart(probe, part, limitBytes); !isMiss {
			continue
		} else if earlier := t.requestsByMiss[missHash]; earlier != nil {
			earlier.deferredParts = append(earlier.deferredParts, part)
		} else {
			if t.requestsByMiss == nil {
				t.requestsByMiss = make(map[uint64]*request)
			}
			t.requestsByMiss[missHash] = sent
			sent.parts, sent.missHashes, estimatedBytes = append(sent.parts, part), append(sent.missHashes, missHash), estimatedBytes+part.SizeBytes
		}
	}
	if len(sent.parts) == 0 {
		return probe.workBytes
	}
	sent.limitBytes = int(min(max(packingFactor*estimatedBytes, minReplyBytes), float64(limitBytes)))
	t.source.requestCount, t.source.inFlightBytes = t.source.requestCount+1, t.source.inFlightBytes+sent.limitBytes
	// Unused budget is not returned, because it would be spent a round trip later, in addition to the full rate.
	t.source.scheduler.pacer.Charge(sent.limitBytes)
	t.service.statistics.RequestCount++
	payload := peer.Marshal(&Request{ShardId: t.target.Cache.ShardID(), Parts: encodeParts(sent.parts), LimitBytes: uint32(sent.limitBytes)})
	t.service.method.Call(t.source.node, peer.ClassBulk, payload, requestTimeout, func(encoded []byte, err error) {
		reply := &Reply{}
		if err != nil || reply.UnmarshalVT(encoded) != nil || int(reply.DoneCount) > len(sent.parts) {
			reply.Reset()
		}
		t.finishRequest(sent, reply, len(encoded))
	})
	return probe.workBytes
}

// probePart reads part from the cache. If that makes progress, it queues the next parts. If not, missHash identifies the first
// position that the cache lacks.
func (t *Transfer) probePart(probe *cacheProbe, part kv.Part, limitBytes int) (missHash uint64, isMiss bool) {
	if isKeyList(part) {
		return xxhash.Sum64(part.Spec), true
	}
	probe.Reader, probe.workBytes = t.target.Cache.NewUnobservedReader(), probe.workBytes+4*accessWorkBytes
	defer probe.Release()
	nextParts, isDone := t.service.config.WorkingSet.ReadPart(probe, part, limitBytes)
	if isDone {
		t.addParts(nextParts...)
	}
	return xxhash.Sum64(probe.position), !isDone
}

func (t *Transfer) finishRequest(sent *request, reply *Reply, replyBytes int) {
	source, cache := sent.source, t.target.Cache
	source.requestCount, source.inFlightBytes = source.requestCount-1, source.inFlightBytes-sent.limitBytes
	source.scheduler.pacer.Charge(max(replyBytes-sent.limitBytes, 0))
	source.scheduler.setTimer(0)
	t.service.statistics.ReceivedBytes += uint64(replyBytes)
	t.costBytes += replyBytes + int(reply.OmittedBytes)/kv.OmittedCostDivisor
	for _, missHash := range sent.missHashes {
		delete(t.requestsByMiss, missHash)
	}
	if len(t.requestsByMiss) == 0 {
		t.requestsByMiss = nil
	}
	t.addParts(sent.deferredParts...)
	if reply.DoneCount > 0 && cache.AcceptsFill(reply.Origin.GetIndex(), reply.Fill) && t.target.InstallFill(reply.Origin, reply.Fill) {
		t.failureCount = 0
		t.addParts(sent.parts[reply.DoneCount:]...)
		for _, part := range reply.NextParts {
			t.addParts(decodePart(part))
		}
	} else {
		t.service.statistics.FailedRequestCount++
		t.addParts(sent.parts...)
		if t.source == source {
			t.scheduleRetry()
		}
	}
	t.updateSchedule()
}
