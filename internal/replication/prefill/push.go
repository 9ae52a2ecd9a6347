package prefill

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A Transfer needs three round trips to reach a shard's busiest keys, which is as long as a small copy takes. The leader of a small
// shard therefore traverses the parts itself, and sends their records directly after the subscription's first message.

const (
	// MaxPushedShardBytes is the size of the largest shard that gets a push.
	MaxPushedShardBytes = 4 << 20
	// A push ends after maxPushBytes, or a round trip plus pushMargin, when the copy needs the link.
	// A node runs up to maxPushCount to one node.
	maxPushBytes = 512 << 10
	pushMargin   = 150 * time.Millisecond
	maxPushCount = 8
	// pushedReadCount is the number of reads that a push expects before the region has a copy.
	pushedReadCount = 64
	// pushPauseDuration is how long a Transfer leaves the link to that copy after a pushed fill.
	pushPauseDuration = 3 * time.Second
)

// push is the traversal of one shard for one cache. A worker has exclusive access to it during buildMessage.
type push struct {
	shardID      shard.ID
	node         topology.NodeID
	isSubscribed func() bool
	deadline     mono.Time
	queue        partQueue
	// readSpecs and sentKeys hold the hashes of the parts that were read, and of the keys of their records.
	readSpecs, sentKeys map[uint64]bool
	costBytes           int
}

// pushSender sends the pushes to one node, one message at a time.
type pushSender struct {
	service *Service
	// rate is that node's last offer, in bytes per second.
	rate   float64
	pushes []*push
	timer  eventloop.Timer
}

// OfferPush returns the bytes per second at which source may push to this node, for a subscription that is requested now.
// Only the receiver knows the budget of that direction. It divides its share among the sources with an open offer, and
// offers 0 while earlier pushes are ahead of that share.
func (s *Service) OfferPush(source topology.Node) uint32 {
	offered, now := s.findSourceQueue(source), s.config.Loop.Now()
	regional := offered.scheduler
	if regional.pacer.MeasureBacklog() > pushMargin {
		return 0
	}
	offered.offerEnd = now.Add(2*regional.link.RoundTrip() + pushMargin)
	offerCount := 0
	for _, queue := range regional.sources {
		if queue.offerEnd > now {
			offerCount++
		}
	}
	return uint32(min(regional.pacer.Rate()/float64(offerCount), math.MaxUint32))
}

// StartPush sends the busiest records of a local replica to the new cache on node, while isSubscribed is true. rate is
// the result of OfferPush at that node.
func (s *Service) StartPush(id shard.ID, node topology.Node, rate uint32, isSubscribed func() bool) {
	if rate == 0 {
		return
	}
	sender := s.pushSenders[node.ID]
	if sender == nil {
		sender = &pushSender{service: s}
		sender.timer = s.config.Loop.NewTimer(sender.sendNextMessage)
		s.pushSenders[node.ID] = sender
	}
	if sender.rate = float64(rate); len(sender.pushes) >= maxPushCount {
		return
	}
	added := &push{
		shardID: id, node: node.ID, isSubscribed: isSubscribed, deadline: s.config.Loop.Now().Add(s.config.FindLink(node.Region).RoundTrip() + pushMargin),
		queue: newPartQueue(), readSpecs: make(map[uint64]bool), sentKeys: make(map[uint64]bool),
	}
	added.addParts(append(s.config.WorkingSet.ListRootParts(), listRootKeyLists()...))
	if sender.pushes = append(sender.pushes, added); len(sender.pushes) == 1 {
		sender.timer.Reset(0)
	}
}

// sendNextMessage continues the push that has sent the least, whose next records should save the most reads.
func (s *pushSender) sendNextMessage() {
	config := &s.service.config
	start, rate := config.Loop.Now(), s.rate
	s.pushes = slices.DeleteFunc(s.pushes, func(p *push) bool {
		return p.queue.Len() == 0 || p.costBytes >= maxPushBytes || start >= p.deadline || !p.isSubscribed()
	})
	if len(s.pushes) == 0 {
		return
	}
	next := slices.MinFunc(s.pushes, func(a, b *push) int { return a.costBytes - b.costBytes })
	source, ok := config.OpenSource(next.shardID, next.node)
	if !ok {
		next.queue.Clear(false)
		s.timer.Reset(0)
		return
	}
	var payload []byte
	config.Loop.Submit(eventloop.QueueScan, func() error {
		payload = next.buildMessage(&source, config.WorkingSet, rate)
		return nil
	}, func() {
		if payload != nil && next.isSubscribed() {
			config.Network.Send(next.node, peer.ClassBulk, kindPush, payload)
		}
		sendDuration := time.Duration(float64(len(payload)) / rate * float64(time.Second))
		s.timer.Reset(max(sendDuration-config.Loop.Now().Sub(start), 0))
	})
}

func (p *push) addParts(parts []kv.Part) {
	for _, part := range parts {
		p.queue.addPart(part, maxQueuedPartCount)
	}
}

// buildMessage returns the next encoded Push for a link with rate in bytes per second, or nil if it has no records.
func (p *push) buildMessage(source *Source, workingSet kv.WorkingSet, rate float64) []byte {
	var fill recordcache.Fill
	origin, ok := source.Read(func(snapshot storage.Reader, state *shard.State) (err error) {
		fill, err = p.readBestParts(source, snapshot, state, workingSet, rate)
		return err
	})
	if !ok {
		p.queue.Clear(false)
	}
	if !ok || len(fill) == 0 {
		return nil
	}
	return peer.Marshal(&Push{ShardId: uint64(p.shardID), Fill: fill, Origin: origin})
}

func (p *push) readBestParts(source *Source, snapshot storage.Reader, state *shard.State, workingSet kv.WorkingSet, rate float64) (recordcache.Fill, error) {
	records := state.NewReader(snapshot, p.shardID)
	defer records.Release()
	recorder := distinctRecorder{recordcache.NewRecorder(records, 8*maxReplyBytes), p.sentKeys}
	limitBytes, listedBytes, readBytes := computeReplyBytes(rate), 0, 0
	for readBytes < limitBytes/2 && p.queue.Len() > 0 {
		part, _ := p.queue.DeleteMin()
		if computeReadsPerByte(part)*pushedReadCount*computeBytesPerRead(rate) < 1 {
			p.queue.Clear(false)
		} else if hash := xxhash.Sum64(part.Spec); !p.readSpecs[hash] {
			p.readSpecs[hash] = true
			nextParts, err := source.readPart(snapshot, workingSet, recorder, part, limitBytes)
			if err != nil {
				return nil, err
			}
			p.addParts(nextParts)
			listedBytes += len(nextParts) * partOverheadBytes
			readBytes = recorder.SizeBytes() + listedBytes + recorder.OmittedBytes()/kv.OmittedCostDivisor
		}
	}
	p.costBytes += readBytes
	return recorder.EncodeFill(), records.Err()
}

// distinctRecorder omits the records that an earlier scan has recorded, because a range of keys includes the busiest ones.
type distinctRecorder struct {
	*recordcache.Recorder
	keyHashes map[uint64]bool
}

func (r distinctRecorder) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	r.Recorder.Scan(lower, upper, reverse, func(key, value []byte) bool {
		shouldContinue := visit(key, value)
		if hash := xxhash.Sum64(key); r.keyHashes[hash] {
			r.OmitRecord()
		} else if !r.IsRecordOmitted() {
			r.keyHashes[hash] = true
		}
		return shouldContinue
	})
}

func (s *Service) receivePush(message peer.Message) {
	received := &Push{}
	sender, isKnown := s.config.Topology.Node(message.From)
	if received.UnmarshalVT(message.Payload) != nil || !isKnown {
		return
	}
	s.findSourceQueue(sender).scheduler.pacer.Charge(len(message.Payload))
	s.statistics.ReceivedBytes += uint64(len(message.Payload))
	s.config.InstallPush(received)
}

// ObservePush postpones the requests of a transfer that is not paused, after a pushed fill. They would fetch the same records.
func (t *Transfer) ObservePush() {
	t.Pause()
	t.service.retryTimer.Add(t, pushPauseDuration)
}
