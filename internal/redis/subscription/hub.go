// Package subscription runs the publish and subscribe commands of a node's connections, and writes messages to their sockets.
package subscription

import (
	"runtime"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
)

// Hub distributes a node's messages among its Sessions.
type Hub struct {
	*backend.Backend
	service             *pubsub.Service
	partitions          []*partition
	subscriptionMemory  *budget.Memory
	backlogs            largeBacklogs
	droppedMessageCount atomic.Uint64
	slowSubscribers     prometheus.Counter
}

// NewHub returns a Hub that gets the messages of service, and registers its metrics.
func NewHub(shared *backend.Backend, service *pubsub.Service) *Hub {
	h := newHub(shared, service)
	service.SetHandler(h.deliverMessage)
	return h
}

func newHub(shared *backend.Backend, service *pubsub.Service) *Hub {
	h := &Hub{Backend: shared, service: service, subscriptionMemory: budget.NewMemory(int64(memorybudget.Subscriptions.Bytes()))}
	h.backlogs = largeBacklogs{limitBytes: shared.Memory.ComputeMessageShare(), clock: shared.Clock, sizes: make(map[*subscriber]backlogSize)}
	for range runtime.GOMAXPROCS(0) {
		h.partitions = append(h.partitions, &partition{hub: h, subscriptions: make(map[pubsub.Topic]map[*subscriber][]subscriptionStart), shardCounts: make(map[string]int)})
	}
	factory := promauto.With(shared.Registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sunkv_pubsub_dropped_messages_total", Help: "Copies of messages discarded at a full queue, without an acknowledgment, or to keep their order."},
		func() float64 { return float64(h.droppedMessageCount.Load() + service.DroppedCount()) })
	h.slowSubscribers = factory.NewCounter(prometheus.CounterOpts{Name: "sunkv_pubsub_slow_subscribers_total", Help: "Subscribers disconnected for unread messages."})
	return h
}

// deliverMessage queues message in each partition. It runs on the event loop.
func (h *Hub) deliverMessage(message *pubsub.Message) {
	for _, p := range h.partitions {
		p.queueMessage(message)
	}
}
