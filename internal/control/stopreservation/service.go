// Package stopreservation lets independent tools stop nodes concurrently, without ever stopping two voters of a shard.
package stopreservation

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	ledgerKey = "maintenance"
	// checkTimeout covers a check that waits for the end of an earlier one.
	checkTimeout = 10 * time.Second
	// updateTimeout bounds the repetitions of an update that competes with others.
	updateTimeout = 10 * time.Second
)

// Config holds a Service's dependencies.
type Config struct {
	Loop            eventloop.Loop
	Network         peer.Network
	Topology        topology.Topology
	Store           *catalog.Store
	ReadClusterTime func() time.Time
	// CheckStop gives done "" if the shards of this node keep their quorum without it.
	CheckStop func(done func(cause string))
	// CheckSilentStop is CheckStop for a node that does not answer, by the reports of those that do.
	CheckSilentStop func(node topology.NodeID, done func(cause string))
}

// Service reserves and releases nodes. Its methods must be called on the event loop. Any of their errors
// other than an operation.ErrInvalid is temporary.
type Service struct {
	config      Config
	checkMethod *peer.Method
}

// New must be called before the loop runs.
func New(config Config) *Service {
	serveCheck := func(_ peer.Message, reply func([]byte)) {
		config.CheckStop(func(cause string) { reply([]byte(cause)) })
	}
	return &Service{config: config, checkMethod: peer.NewMethod(config.Loop, config.Network, peer.KindBaseUpgrade, serveCheck)}
}

// Reserve succeeds if the nodes of request may stop. It stores the reservation before its last check of them, so that no other
// node can begin to stop after that check. An earlier check keeps a request that must wait from blocking others meanwhile.
func (s *Service) Reserve(request adminapi.StopRequest, done func(adminapi.StopReservation, error)) {
	nodes, err := selectNodes(s.config.Topology, request)
	if request.Seconds < 1 || request.Seconds > MaxDuration.Seconds() {
		err = cmp.Or(err, operation.NewError(operation.ErrInvalid, "the duration is %g s: expected 1 to %g", request.Seconds, MaxDuration.Seconds()))
	}
	if err = cmp.Or(err, validateOwner(request.Owner)); err != nil {
		done(adminapi.StopReservation{}, err)
		return
	}
	added := &Reservation{Id: s.config.Loop.Rand().Uint64(), NodeNames: listNames(nodes), Region: nodes[0].Region, Owner: request.Owner}
	mayBeStored := false
	store := func(done func(error)) {
		s.updateLedger(func(ledger *Ledger, nowMs int64) error {
			// The caller gets all of its duration after the check.
			added.ExpiryMs = nowMs + checkTimeout.Milliseconds() + int64(1000*request.Seconds)
			err := ledger.addReservation(added, s.config.Topology, nowMs)
			mayBeStored = mayBeStored || err == nil
			return err
		}, done)
	}
	check := func(done func(error)) { s.checkNodes(nodes, done) }
	operation.RunSteps([]operation.Step{check, store, check}, func(err error) {
		if err == nil || !mayBeStored {
			done(adminapi.StopReservation{Names: added.NodeNames, Expiry: time.UnixMilli(added.ExpiryMs).UTC()}, err)
			return
		}
		// If this update fails too, the reservation expires.
		s.updateLedger(func(ledger *Ledger, _ int64) error {
			ledger.deleteReservations(func(held *Reservation) bool { return held.Id == added.Id })
			return nil
		}, func(error) { done(adminapi.StopReservation{}, err) })
	})
}

// Release ends the reservations that request.Owner has of the nodes of request. It accepts the names of nodes that have been removed since.
func (s *Service) Release(request adminapi.StopRequest, done func(error)) {
	if err := validateOwner(request.Owner); err != nil {
		done(err)
		return
	}
	s.updateLedger(func(ledger *Ledger, _ int64) error {
		nodes, err := selectNodes(s.config.Topology, request)
		previousSize := ledger.SizeVT()
		ledger.releaseNodes(request.Owner, append(listNames(nodes), request.Names...))
		if ledger.SizeVT() < previousSize {
			return nil
		}
		return err
	}, done)
}

// checkSilentNode checks node like any other, because it may return before its stop, when quorums could depend on it. The
// other voters of its shards must report those, so it fails if another region has a silent node too.
func (s *Service) checkSilentNode(node topology.Node, done func(error)) {
	for _, other := range s.config.Topology.Nodes() {
		if other.Region != node.Region && s.config.Topology.Health(other.ID).IsSilent() {
			done(convertCause(node, "it does not answer, and may share a shard with the silent node "+other.Name))
			return
		}
	}
	s.config.CheckSilentStop(node.ID, func(cause string) { done(convertCause(node, cause)) })
}

// convertCause returns nil for an empty cause.
func convertCause(node topology.Node, cause string) error {
	if cause == "" {
		return nil
	}
	return fmt.Errorf("node %s cannot stop yet: %s", node.Name, cause)
}

func (s *Service) checkNodes(nodes []topology.Node, done func(error)) {
	operation.RunConcurrently(len(nodes), func(index int, done func(error)) {
		node := nodes[index]
		if s.config.Topology.Health(node.ID).IsSilent() {
			s.checkSilentNode(node, done)
			return
		}
		s.checkMethod.Call(node.ID, peer.ClassReplication, nil, checkTimeout, func(cause []byte, err error) {
			if err != nil {
				cause = []byte("it does not answer")
			}
			done(convertCause(node, string(cause)))
		})
	}, done)
}

// updateLedger applies the idempotent edit to the unexpired reservations, by compare-and-set.
func (s *Service) updateLedger(edit func(ledger *Ledger, nowMs int64) error, done func(error)) {
	deadline := s.config.Loop.Now().Add(updateTimeout)
	var attempt func(*catalog.Record, error)
	attempt = func(current *catalog.Record, err error) {
		ledger, nowMs := &Ledger{}, s.config.ReadClusterTime().UnixMilli()
		if err = cmp.Or(err, ledger.UnmarshalVT(current.GetValue())); err == nil {
			ledger.deleteReservations(func(held *Reservation) bool { return held.ExpiryMs <= nowMs })
			err = edit(ledger, nowMs)
		}
		if err != nil {
			done(err)
			return
		}
		next := &catalog.Record{Version: current.Version + 1, Value: peer.Marshal(ledger)}
		s.config.Store.Put(topology.ClusterShardName, ledgerKey, next, deadline, func(stored *catalog.Record, err error) {
			if err == nil && bytes.Equal(stored.Value, next.Value) {
				done(nil)
			} else {
				attempt(stored, err)
			}
		})
	}
	s.config.Store.Get(topology.ClusterShardName, ledgerKey, deadline, attempt)
}
