// Package prefill fetches the records of leased caches before reads need them, in order of expected reads per byte.
//
// The state machine divides a shard into parts (kv.WorkingSet). The node with the cache queues them, and requests the best
// ones from a replica, whose reply has their records and names further parts. The replica keeps no state for that.
// The leader of a small shard pushes the first records without a request. A prefill changes only speed.
package prefill

import (
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	kindFetch = peer.KindBasePrefill
	kindPush  = peer.KindBasePrefill + 2
	// requestTimeout is above the time for which a cache can roll a fill forward.
	requestTimeout = 4 * time.Second
)

// Config holds a Service's dependencies. Its functions are called on the event loop.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Topology   topology.Topology
	WorkingSet kv.WorkingSet
	// FindLink returns the budget of the link from region.
	FindLink func(region string) *bandwidth.Link
	// OpenSource returns this node's replica of a shard, if requester may cache its records.
	OpenSource func(id shard.ID, requester topology.NodeID) (source Source, ok bool)
	// InstallPush passes pushed records to this node's cache of their shard, if it has one.
	InstallPush func(*Push)
}

// Statistics holds the totals of a Service's requests.
type Statistics struct {
	RequestCount, FailedRequestCount, ReceivedBytes uint64
}

// Service runs the prefills of a node's caches, and serves those of other nodes. Its methods must be called on the event loop.
type Service struct {
	config Config
	method *peer.Method
	// schedulers has one for each region from which this node has fetched.
	schedulers map[string]*scheduler
	// pushSenders has one for each node to which this node has pushed.
	pushSenders map[topology.NodeID]*pushSender
	retryTimer  *eventloop.KeyedTimer[*Transfer]
	// lastSequence orders transfers of equal priority.
	lastSequence uint64
	// servedCount is the number of other nodes' requests that are being read.
	servedCount int
	statistics  Statistics
}

// New starts a Service.
func New(config Config) *Service {
	s := &Service{config: config, schedulers: make(map[string]*scheduler), pushSenders: make(map[topology.NodeID]*pushSender)}
	config.Network.Handle(kindPush, s.receivePush)
	s.method = peer.NewMethod(config.Loop, config.Network, kindFetch, s.serveRequest)
	s.retryTimer = eventloop.NewKeyedTimer(config.Loop, (*Transfer).selectSource)
	return s
}

// Statistics returns the current totals.
func (s *Service) Statistics() Statistics { return s.statistics }

func encodeParts(parts []kv.Part) []*Part {
	encoded, pointers := make([]Part, len(parts)), make([]*Part, len(parts))
	for index, part := range parts {
		encoded[index] = Part{Spec: part.Spec, ReadShare: float32(part.ReadShare), SizeBytes: float32(part.SizeBytes)}
		pointers[index] = &encoded[index]
	}
	return pointers
}

func decodePart(part *Part) kv.Part {
	return kv.Part{Spec: part.Spec, ReadShare: float64(part.ReadShare), SizeBytes: float64(part.SizeBytes)}
}
