package subscription

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
)

const bufferLimitBytes = 64 << 20

// stalledOutput keeps all written bytes as its backlog.
type stalledOutput struct {
	memory       *budget.Memory
	backlogBytes int
	isClosed     bool
	// measurementCount is the number of calls of BacklogBytes.
	measurementCount int
}

func (o *stalledOutput) Write(data []byte) (int, error) {
	o.backlogBytes += len(data)
	o.memory.Add(len(data))
	return len(data), nil
}

func (o *stalledOutput) BacklogBytes() int64 {
	o.measurementCount++
	return int64(o.backlogBytes)
}

func (o *stalledOutput) drainBacklog() {
	o.memory.Add(-o.backlogBytes)
	o.backlogBytes = 0
}

func (o *stalledOutput) Close() error {
	o.isClosed = true
	o.drainBacklog()
	return nil
}

// newLoadedHub returns a Hub of whose buffers other clients hold usedBytes.
func newLoadedHub(usedBytes int) *Hub {
	memory := budget.NewMemory(bufferLimitBytes)
	memory.Add(usedBytes)
	return newHub(&backend.Backend{Config: backend.Config{Clock: mono.NewSystemClock(), Registerer: prometheus.NewRegistry()}, Memory: memory}, nil)
}

// addStalledSubscriber returns the output of a new subscriber in its own partition, and a function that sends it messageCount messages of 1 MB.
func addStalledSubscriber(hub *Hub) (output *stalledOutput, sendMessages func(messageCount int)) {
	output = &stalledOutput{memory: hub.Memory}
	topic, target := pubsub.Topic{Name: "news"}, &subscriber{output: output}
	p := &partition{hub: hub, subscriptions: map[pubsub.Topic]map[*subscriber][]subscriptionStart{topic: {target: {{}}}}}
	return output, func(messageCount int) {
		for range messageCount {
			p.addMessage(topic, &pubsub.Message{UpdateSequences: []uint64{1}, Payload: make([]byte, 1_000_000)})
		}
	}
}

func TestSubscriberKeepsItsBacklogWhileOthersFillTheBuffers(t *testing.T) {
	for _, usedBytes := range []int{bufferLimitBytes / 2, bufferLimitBytes} {
		output, sendMessages := addStalledSubscriber(newLoadedHub(usedBytes))
		if sendMessages(4); output.isClosed || output.backlogBytes < 4_000_000 {
			t.Errorf("beside %d used bytes, isClosed is %t with a backlog of %d bytes, expected false with 4 messages", usedBytes, output.isClosed, output.backlogBytes)
		}
	}
}

func TestLargestBacklogIsDisconnectedFirst(t *testing.T) {
	hub := newLoadedHub(bufferLimitBytes / 2)
	drained, sendToDrained := addStalledSubscriber(hub)
	largest, sendToLargest := addStalledSubscriber(hub)
	smaller, sendToSmaller := addStalledSubscriber(hub)
	sendToDrained(8)
	drained.drainBacklog()
	sendToLargest(7)
	if sendToSmaller(2); largest.isClosed {
		t.Fatal("a subscriber was disconnected while all backlogs fit their share")
	}
	if sendToSmaller(2); !largest.isClosed || smaller.isClosed || drained.isClosed {
		t.Errorf("isClosed is %t for the largest backlog, %t for the smaller and %t for the drained, expected true only for the largest", largest.isClosed, smaller.isClosed, drained.isClosed)
	}
}

func TestFanOutBeyondTheBudgetDisconnectsNoSubscriberWithoutABacklog(t *testing.T) {
	hub := newLoadedHub(0)
	for range 2 * bufferLimitBytes / 1_000_000 {
		_, sendToStalled := addStalledSubscriber(hub)
		sendToStalled(1)
	}
	reader, sendToReader := addStalledSubscriber(hub)
	if sendToReader(1); reader.isClosed || hub.Memory.UsedBytes() > bufferLimitBytes+bufferLimitBytes/8 {
		t.Errorf("isClosed is %t with %d used bytes, expected false within the limit and its eighth", reader.isClosed, hub.Memory.UsedBytes())
	}
}

func TestFanOutBeyondTheBudgetScansTheBacklogsRarely(t *testing.T) {
	const subscriberCount, maxMeanCount = 2000, 20
	synctest.Test(t, func(t *testing.T) {
		topic, subscribers := pubsub.Topic{Name: "news"}, make(map[*subscriber][]subscriptionStart)
		p := &partition{hub: newLoadedHub(0), subscriptions: map[pubsub.Topic]map[*subscriber][]subscriptionStart{topic: subscribers}}
		outputs := make([]stalledOutput, subscriberCount)
		for index := range outputs {
			outputs[index].memory = p.hub.Memory
			subscribers[&subscriber{output: &outputs[index]}] = []subscriptionStart{{}}
		}
		p.addMessage(topic, &pubsub.Message{UpdateSequences: []uint64{1}, Payload: make([]byte, 70_000)})
		measurementCount := 0
		for _, output := range outputs {
			measurementCount += output.measurementCount
		}
		if usedBytes := p.hub.Memory.UsedBytes(); measurementCount > maxMeanCount*subscriberCount || usedBytes > bufferLimitBytes+bufferLimitBytes/8 {
			t.Errorf("each backlog was measured %d times, with %d used bytes, expected at most %d times within the limit and its eighth", measurementCount/subscriberCount, usedBytes, maxMeanCount)
		}
	})
}
