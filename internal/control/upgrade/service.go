// Package upgrade records which binary each node runs, raises the cluster version, and activates it on this node. See
// docs/internals/versions.md.
package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// reportRetryDelay follows an update of the cluster state that has failed.
const reportRetryDelay = time.Second

// ErrUnsupported stops a node whose binary does not support the cluster version.
var ErrUnsupported = errors.New("this binary does not support the cluster's version")

// Membership is what a Service needs of the cluster state.
type Membership interface {
	// State returns this node's copy, which must not be modified.
	State() *clusterstate.State
	// SubmitUpdate commits an idempotent edit.
	SubmitUpdate(edit func(*clusterstate.Editor) error, done func(error))
	// SubmitEdit commits an edit that many nodes may make at once.
	SubmitEdit(edit *clusterstate.Edit, done func(error))
	// ObserveState calls observer after each change of State.
	ObserveState(observer func())
}

// Config holds a Service's dependencies.
type Config struct {
	Loop       eventloop.Loop
	Network    peer.Network
	Engine     storage.Engine
	Membership Membership
	Self       topology.NodeID
	// Gate is activated only by the Service.
	Gate   *version.Gate
	Logger *slog.Logger
}

// Service is a node's part in upgrades. Its methods must be called on the event loop.
type Service struct {
	config    Config
	supported version.Range
	// formatVersion is durable in the store.
	formatVersion          version.Number
	isStoring, isReporting bool
}

// New activates the stored cluster version. It returns an ErrUnsupported if the store needs another binary.
func New(config Config) (*Service, error) {
	s, state := &Service{config: config, supported: config.Gate.Info().Supported}, config.Membership.State()
	formatVersion, err := storage.ReadFormatVersion(config.Engine)
	if err != nil {
		return nil, err
	}
	s.formatVersion = max(version.Number(formatVersion), s.supported.Min)
	// The cluster state and the format version are stored separately, so either can be ahead after a crash.
	if state.Version > 0 || s.formatVersion > s.supported.Min {
		if err := s.checkSupport(max(s.formatVersion, state.FindClusterVersion())); err != nil {
			return nil, err
		}
		config.Gate.Activate(s.formatVersion)
	}
	config.Membership.ObserveState(s.reconcile)
	config.Loop.Defer(s.reconcile)
	return s, nil
}

func (s *Service) checkSupport(clusterVersion version.Number) error {
	if clusterVersion > s.supported.Max {
		return fmt.Errorf("%w: the cluster has finalized version %d, and this binary supports only %v: run a newer sunkv", ErrUnsupported, clusterVersion, s.supported)
	}
	return nil
}

// reconcile makes the store, the Gate and this node's entry agree with the cluster state.
func (s *Service) reconcile() {
	state := s.config.Membership.State()
	if state.Version == 0 {
		return
	}
	clusterVersion := max(state.FindClusterVersion(), s.formatVersion)
	if err := s.checkSupport(clusterVersion); err != nil {
		s.config.Loop.Fail(err)
		return
	}
	if clusterVersion > s.formatVersion {
		s.storeFormatVersion(clusterVersion)
	} else {
		s.activateVersion(clusterVersion)
	}
	s.reportVersions(state)
}

// storeFormatVersion makes older binaries refuse the store, before this node writes anything that they would misread.
func (s *Service) storeFormatVersion(next version.Number) {
	if s.isStoring {
		return
	}
	s.isStoring = true
	s.config.Loop.Submit(eventloop.QueueLog, func() error {
		batch := s.config.Engine.NewBatch()
		storage.WriteFormatVersion(batch, int(next))
		return batch.Commit(true)
	}, func() {
		s.isStoring, s.formatVersion = false, next
		s.reconcile()
	})
}

func (s *Service) activateVersion(next version.Number) {
	wasActive := s.config.Gate.IsActive(next)
	s.config.Gate.Activate(next)
	if wasActive {
		return
	}
	s.config.Logger.Info("activated a new cluster version", "cluster_version", next)
	if handshaker, isHandshaker := s.config.Network.(peer.Handshaker); isHandshaker {
		handshaker.CloseIncompatibleConnections()
	}
}

// reportVersions records this binary in the cluster state. It also raises a cluster version that a recovery of the
// catalog has set back, or that is below version.Min.
func (s *Service) reportVersions(state *clusterstate.State) {
	self := state.FindMember(s.config.Self)
	isCurrent := state.FindMaxVersion(self) == s.supported.Max && state.FindClusterVersion() >= s.formatVersion
	if isCurrent || s.isReporting || self == nil || self.IsUnlisted() {
		return
	}
	s.isReporting = true
	report := &clusterstate.VersionReport{MaxVersion: uint32(s.supported.Max), FormatVersion: uint32(s.formatVersion)}
	s.config.Membership.SubmitEdit(state.NewEdit(s.config.Self, &clusterstate.Edit_Versions{Versions: report}), func(err error) {
		if err != nil {
			s.config.Logger.Warn("cannot record this binary's version in the cluster state", "error", err)
		}
		s.isReporting = false
		s.config.Loop.NewTimer(s.reconcile).Reset(reportRetryDelay)
	})
}

// Finalize commits the version of an approved plan. It fails if a node has since reported a binary without that version.
func (s *Service) Finalize(plan Plan, done func(error)) {
	s.config.Membership.SubmitUpdate(func(e *clusterstate.Editor) error {
		for _, member := range e.Next.Members {
			if member.Version > plan.stateVersion && !member.IsUnlisted() && e.Next.FindMaxVersion(member) < plan.TargetVersion {
				return fmt.Errorf("node %q has just reported a binary without version %d", member.Name, plan.TargetVersion)
			}
		}
		e.Next.ClusterVersion = max(e.Next.ClusterVersion, uint32(plan.TargetVersion))
		return nil
	}, done)
}
