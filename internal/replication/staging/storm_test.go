package staging

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

var (
	stormSeed      = flag.Uint64("storm.seed", 1, "seed of the storm tests")
	stormNodeCount = flag.Int("storm.nodes", 40, "nodes per region in the tests of large regions")
)

const (
	kindEcho = peer.KindBaseAdmin + iota
	kindEchoReply
)

// stormLiveShare is the share of the link's first capacity that live traffic uses.
const stormLiveShare = 0.2

type stormOptions struct {
	// seed defaults to -storm.seed.
	seed      uint64
	linkMbitS float64
	roundTrip time.Duration
	// duration is the length of the second measurement at each capacity. Minutes include a probe for more capacity.
	duration      time.Duration
	hidesCapacity bool
	disablePacing bool
	// mixesSources gives each copy a random source in region a. Otherwise each node copies from one source.
	mixesSources bool
	// isUrgent copies for present demand, and not for a forecast.
	isUrgent bool
	// nodesPerRegion defaults to 3.
	nodesPerRegion int
	// copyCount is the length of each node's queue. It defaults to 12.
	copyCount int
	// valueBytes is the size of each of a shard's 100 values. It defaults to 400 per Mbit/s of the link.
	valueBytes int
	// hasOneWriter sends all live traffic but the measured writes, which are then small, from the first node.
	hasOneWriter bool
	// hasQueuePerSender is virtualtime.Config.HasQueuePerSender.
	hasQueuePerSender bool
	// watchesOnlyCounterparts is that of clusterOptions.
	watchesOnlyCounterparts bool
}

// storm runs round trips like those of writes from region a to region b, beside copies in the same direction.
type storm struct {
	*testCluster
	priority     Priority
	mixesSources bool
	copyCount    int
	valueBytes   int
	latencies    []time.Duration
}

type stormResult struct {
	spareShare float64
	p99        time.Duration
}

func startStorm(t *testing.T, options stormOptions) *storm {
	s := &storm{testCluster: newTestCluster(t, clusterOptions{
		world: virtualtime.Config{
			Seed: cmp.Or(options.seed, *stormSeed), LinkMbitS: options.linkMbitS, HasQueuePerSender: options.hasQueuePerSender,
			RoundTrip: func(_, _ string) time.Duration { return options.roundTrip },
		},
		regions: []string{"a", "b", "c"}, nodesPerRegion: cmp.Or(options.nodesPerRegion, 3),
		hidesCapacity: options.hidesCapacity, service: Config{DisablePacing: options.disablePacing},
		watchesOnlyCounterparts: options.watchesOnlyCounterparts,
	})}
	s.mixesSources, s.copyCount = options.mixesSources, cmp.Or(options.copyCount, 12)
	s.valueBytes = cmp.Or(options.valueBytes, int(options.linkMbitS*400))
	if s.priority = PriorityForecast; options.isUrgent {
		s.priority = PriorityDemand
	}
	const writesPerSecond = 100
	writeBytes := int(stormLiveShare * options.linkMbitS * 1e6 / 8 / writesPerSecond / float64(s.options.nodesPerRegion))
	for index := range s.options.nodesPerRegion {
		from, to := s.nodes[index].loop, s.nodes[s.options.nodesPerRegion+index].loop
		to.Handle(kindEcho, func(message peer.Message) { to.Send(message.From, message.Class, kindEchoReply, message.Payload[:8]) })
		from.Handle(kindEchoReply, func(message peer.Message) {
			s.latencies = append(s.latencies, s.world.Now()-time.Duration(binary.LittleEndian.Uint64(message.Payload)))
		})
		payloadBytes := writeBytes
		if options.hasOneWriter && index == 0 {
			payloadBytes = writeBytes * s.options.nodesPerRegion * 3 / 5
		} else if options.hasOneWriter {
			payloadBytes = 8
		}
		var sendWrite func()
		sendWrite = func() {
			payload := make([]byte, payloadBytes)
			binary.LittleEndian.PutUint64(payload, uint64(s.world.Now()))
			from.Send(to.Self.ID, peer.ClassReplication, kindEcho, payload)
			s.world.After(time.Duration(s.world.Rand().ExpFloat64()*float64(time.Second/writesPerSecond)), sendWrite)
		}
		sendWrite()
	}
	return s
}

// queueCopies keeps every node of region b copying, by deleting and requesting each copy again once it is ready.
func (s *storm) queueCopies() {
	for index := range s.options.nodesPerRegion {
		target, requests := s.nodes[s.options.nodesPerRegion+index], make(map[shard.ID]Request)
		for range s.copyCount {
			id := shard.ID(100*index + len(requests) + 1)
			source := s.nodes[index]
			if s.mixesSources {
				source = s.nodes[s.world.Rand().IntN(s.options.nodesPerRegion)]
			}
			requests[id] = s.createShard(id, 100, s.valueBytes, source).buildRequest(s.priority)
			target.stage(requests[id])
		}
		target.service.OnReady(func(id shard.ID) {
			target.service.DeleteCopy(id)
			target.stage(requests[id])
		})
	}
}

func (s *storm) sumBytes() (stagedBytes, liveBytes float64) {
	for _, node := range s.nodes[s.options.nodesPerRegion : 2*s.options.nodesPerRegion] {
		stagedBytes += float64(node.service.Stats().StagedBytes)
		for class := range peer.ClassBulk {
			_, receivedBytes := node.loop.Traffic("a", class)
			liveBytes += float64(receivedBytes)
		}
	}
	return stagedBytes, liveBytes
}

func (s *storm) measure(duration time.Duration, linkMbitS float64) stormResult {
	s.latencies = nil
	stagedBefore, liveBefore := s.sumBytes()
	s.world.RunFor(duration)
	stagedBytes, liveBytes := s.sumBytes()
	slices.Sort(s.latencies)
	result := stormResult{spareShare: (stagedBytes - stagedBefore) / (linkMbitS*1e6/8*duration.Seconds() - (liveBytes - liveBefore)), p99: duration}
	if len(s.latencies) > 0 {
		result.p99 = s.latencies[len(s.latencies)*99/100]
	}
	return result
}

// runStorm returns the targets that were missed, at full capacity and from 3 s after the link silently halves.
func runStorm(t *testing.T, options stormOptions) (misses []string) {
	baseline, s := startStorm(t, options), startStorm(t, options)
	s.queueCopies()
	for _, linkMbitS := range []float64{options.linkMbitS, options.linkMbitS / 2} {
		for _, run := range []*storm{baseline, s} {
			run.world.SetLinkRate("a", "b", linkMbitS)
			run.world.SetLinkRate("b", "a", linkMbitS)
			run.world.RunFor(3 * time.Second)
			if options.hidesCapacity && linkMbitS == options.linkMbitS {
				run.world.RunFor(5 * time.Second)
			}
		}
		for _, duration := range []time.Duration{5 * time.Second, options.duration} {
			expected, actual := baseline.measure(duration, linkMbitS), s.measure(duration, linkMbitS)
			description := fmt.Sprintf("%v at %v Mbit/s: bulk uses %.0f%% of the spare capacity, p99 is %v with bulk and %v without",
				duration, linkMbitS, 100*actual.spareShare, actual.p99.Round(time.Millisecond), expected.p99.Round(time.Millisecond))
			t.Log(description)
			if actual.spareShare < 0.75 || actual.p99 > expected.p99*115/100 {
				misses = append(misses, description)
			}
		}
	}
	for _, node := range s.nodes {
		if count := node.monitor.ExpiredNodeLeaseCount(); count > 0 {
			misses = append(misses, fmt.Sprintf("%d promises of %s expired", count, node.self.Name))
		}
	}
	return misses
}

func TestStormLeavesLiveTrafficAlone(t *testing.T) {
	for _, options := range []stormOptions{
		{duration: 3 * time.Minute, linkMbitS: 7, roundTrip: 60 * time.Millisecond},
		{duration: 30 * time.Second, linkMbitS: 7, roundTrip: 250 * time.Millisecond},
		{duration: 30 * time.Second, linkMbitS: 7, roundTrip: 130 * time.Millisecond, hidesCapacity: true},
		{duration: 15 * time.Second, linkMbitS: 40, roundTrip: 90 * time.Millisecond},
		{duration: 15 * time.Second, linkMbitS: 40, roundTrip: 250 * time.Millisecond, hidesCapacity: true},
		{duration: time.Minute, linkMbitS: 9, roundTrip: 70 * time.Millisecond, mixesSources: true, isUrgent: true},
		{duration: 30 * time.Second, linkMbitS: 7, roundTrip: 250 * time.Millisecond, mixesSources: true},
		{duration: 15 * time.Second, linkMbitS: 40, roundTrip: 90 * time.Millisecond, mixesSources: true},
		{duration: 3 * time.Minute, linkMbitS: 7, roundTrip: 60 * time.Millisecond, mixesSources: true},
		{duration: 30 * time.Second, linkMbitS: 9, roundTrip: 70 * time.Millisecond, mixesSources: true, isUrgent: true, copyCount: 64, hasQueuePerSender: true},
		{duration: 30 * time.Second, linkMbitS: 7, roundTrip: 250 * time.Millisecond, mixesSources: true, hasQueuePerSender: true},
		{duration: 15 * time.Second, linkMbitS: 40, roundTrip: 90 * time.Millisecond, mixesSources: true, hasQueuePerSender: true},
		{duration: 30 * time.Second, linkMbitS: 12, roundTrip: 100 * time.Millisecond, nodesPerRegion: 5, hasOneWriter: true, hasQueuePerSender: true},
	} {
		name := fmt.Sprintf("%v Mbit, %v, hidden %v, mixed %v, sender queues %v",
			options.linkMbitS, options.roundTrip, options.hidesCapacity, options.mixesSources, options.hasQueuePerSender)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, miss := range runStorm(t, options) {
				t.Error("missed a target: ", miss)
			}
		})
	}
}

func TestStormFailsWithoutPacing(t *testing.T) {
	if misses := runStorm(t, stormOptions{duration: 30 * time.Second, linkMbitS: 7, roundTrip: 250 * time.Millisecond, disablePacing: true}); len(misses) < 4 {
		t.Errorf("an unpaced storm missed only %q", misses)
	}
}

// Every finished copy is followed by a final pass, whose urgency must not move the other nodes' shares to one source.
func TestSmallFinalPassesLeaveTheSharesAlone(t *testing.T) {
	s := startStorm(t, stormOptions{linkMbitS: 9, roundTrip: 70 * time.Millisecond, isUrgent: true})
	source, target, neighbor := s.nodes[0], s.nodes[3], s.nodes[4]
	moved := s.createShard(1000, 1, 100, source)
	target.catchUp(moved)
	s.queueCopies()
	s.world.RunFor(3 * time.Second)
	link := neighbor.service.budget.Link("a")
	expectedRate := link.Rate()
	for range 10 {
		for range 8 {
			moved.appendEntry("key", []byte("value"))
		}
		moved.applyAll(source)
		isDone := target.startCatchUp(moved, moved.lastIndex())
		if s.world.RunUntil(510*time.Millisecond, func() bool { return link.Rate() < 0.8*expectedRate }) || !*isDone {
			t.Fatalf("the neighbor's rate is %.0f, expected about %.0f; the final pass is done: %v", link.Rate(), expectedRate, *isDone)
		}
	}
}

// Only the sender of the live traffic exceeds its fair share of the slower link, so the other heartbeats are on time.
func TestStormFindsAQueueAtOneSender(t *testing.T) {
	if err := checkQueueAtOneSender(t, *stormSeed); err != nil {
		t.Error(err)
	}
}

// With these seeds, an unsteady congestion, or one without an overload, has delayed the ceiling.
func TestStormFindsAQueueAtOneSenderWithRegressionSeeds(t *testing.T) {
	for _, seed := range []uint64{204, 277, 324, 404, 410, 450} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := checkQueueAtOneSender(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func checkQueueAtOneSender(t *testing.T, seed uint64) error {
	s := startStorm(t, stormOptions{seed: seed, linkMbitS: 12, roundTrip: 100 * time.Millisecond, nodesPerRegion: 5, hasOneWriter: true, hasQueuePerSender: true})
	s.queueCopies()
	s.world.RunFor(3 * time.Second)
	s.world.SetLinkRate("a", "b", 9.5)
	s.world.RunFor(15 * time.Second)
	result := s.measure(15*time.Second, 9.5)
	t.Logf("the result is %+v", result)
	if result.spareShare < 0.75 || result.p99 > 117*time.Millisecond {
		return errors.New("expected 75% of the spare capacity, and a p99 of at most 117ms")
	}
	return nil
}

func TestStormRecoversLostCapacity(t *testing.T) {
	s := startStorm(t, stormOptions{linkMbitS: 7, roundTrip: 100 * time.Millisecond})
	s.queueCopies()
	s.world.SetLinkRate("a", "b", 3.5)
	s.world.RunFor(10 * time.Second)
	s.world.SetLinkRate("a", "b", 7)
	s.world.RunFor(130 * time.Second)
	if result := s.measure(5*time.Second, 7); result.spareShare < 0.75 {
		t.Errorf("bulk uses %.2f of the spare capacity after the link recovered", result.spareShare)
	}
}

func TestStormSurvivesTheAllocator(t *testing.T) {
	s := startStorm(t, stormOptions{linkMbitS: 7, roundTrip: 100 * time.Millisecond})
	s.queueCopies()
	s.world.RunFor(3 * time.Second)
	s.nodes[s.options.nodesPerRegion].loop.Crash()
	s.nodes[0].loop.Crash()
	s.world.RunFor(3 * time.Second)
	if result := s.measure(5*time.Second, 7); result.spareShare < 0.75 || result.p99 > 115*time.Millisecond {
		t.Errorf("after the allocator crashed, the result is %+v", result)
	}
}

func TestStormInALargeRegionSurvivesAnInnerNodeOfTheTree(t *testing.T) {
	options := stormOptions{duration: 5 * time.Second, linkMbitS: 40, roundTrip: 100 * time.Millisecond, nodesPerRegion: 20, copyCount: 2}
	for _, miss := range runStorm(t, options) {
		t.Error("missed a target: ", miss)
	}
	s := startStorm(t, options)
	s.queueCopies()
	s.world.RunFor(2 * time.Second)
	// The second node of region b relays for the last three.
	s.nodes[21].loop.Crash()
	s.nodes[1].loop.Crash()
	s.world.RunFor(4 * time.Second)
	rootRate, lastRate := s.nodes[20].service.budget.Link("a").Rate(), s.nodes[39].service.budget.Link("a").Rate()
	if result := s.measure(2*time.Second, 40); result.spareShare < 0.75 || result.p99 > 115*time.Millisecond || math.Abs(lastRate/rootRate-1) > 0.05 {
		t.Errorf("the result is %+v, and the first and the last node have the rates %.0f and %.0f", result, rootRate, lastRate)
	}
}

func TestBudgetMessagesOfTheBusiestNodeDoNotGrowWithTheRegion(t *testing.T) {
	countMessages := func(nodeCount int) int {
		c := newTestCluster(t, clusterOptions{regions: []string{"a"}, nodesPerRegion: nodeCount})
		counts := make([]int, nodeCount+1)
		c.world.SetFilter(func(packet *virtualtime.Packet) bool {
			if packet.Kind == peer.KindBaseBandwidth || packet.Kind == peer.KindBaseBandwidth+1 {
				counts[packet.From]++
				counts[packet.To]++
			}
			return true
		})
		c.world.RunFor(4 * time.Second)
		return slices.Max(counts)
	}
	small, large := countMessages(16), countMessages(160)
	t.Logf("the busiest of 16 nodes has %d messages in 4s, and of 160 nodes %d", small, large)
	if small == 0 || large > small*5/4 {
		t.Error("expected at most a quarter more")
	}
}

// A busy machine delays heartbeats too, and must not pass for a slow link.
func TestStormToleratesProcessPauses(t *testing.T) {
	for _, nodesPerRegion := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(nodesPerRegion, " nodes"), func(t *testing.T) { checkStormUnderPauses(t, nodesPerRegion) })
	}
}

func checkStormUnderPauses(t *testing.T, nodesPerRegion int) {
	s := startStorm(t, stormOptions{linkMbitS: 7, roundTrip: 100 * time.Millisecond, nodesPerRegion: nodesPerRegion})
	s.queueCopies()
	isBusy := true
	for _, node := range s.nodes {
		var pause func()
		pause = func() {
			node.loop.Pause()
			s.world.After(time.Duration(s.world.Rand().ExpFloat64()*float64(20*time.Millisecond)), func() {
				node.loop.Resume()
				if isBusy {
					s.world.After(s.world.RandomDuration(200*time.Millisecond), pause)
				}
			})
		}
		pause()
	}
	during := s.measure(time.Minute, 7)
	isBusy = false
	s.world.RunFor(3 * time.Second)
	after := s.measure(5*time.Second, 7)
	t.Logf("during the pauses %+v, after them %+v", during, after)
	if during.spareShare < 0.5 || after.spareShare < 0.75 {
		t.Error("missed a target: expected half of the spare capacity during the pauses, and 75% after them")
	}
}
