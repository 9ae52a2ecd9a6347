// Package staging copies shards' records between nodes, and owns the copies that have no Raft identity.
package staging

import (
	"errors"
	"log/slog"

	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/liveness"
	"sunkv/internal/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// Config holds a Service's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Topology cluster.Topology
	Liveness *liveness.Monitor
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// DisablePacing ignores the link budget.
	DisablePacing bool
}

// Service implements shard.Copier. Its methods must be called on the event loop. Copying is not implemented yet.
type Service struct{}

var _ shard.Copier = (*Service)(nil)

// New loads the copies on disk. It does not call the Topology before Start.
func New(Config) (*Service, error) { return &Service{}, nil }

// Start begins to serve and to copy.
func (s *Service) Start(shard.Host) {}

// Stage starts or updates the staging of a shard to this node. It is idempotent and cheap.
func (s *Service) Stage(Request) (Progress, error) { return Progress{}, errors.ErrUnsupported }

// Progress returns false if no Request for the shard is in force.
func (s *Service) Progress(shard.ID) (Progress, bool) { return Progress{}, false }

// OnReady sets a callback that runs, deferred, when a requested copy becomes ready.
func (s *Service) OnReady(func(shard.ID)) {}

// CancelStage withdraws a Request. What was copied stays as a retained copy.
func (s *Service) CancelStage(shard.ID) {}

// DeleteCopy withdraws a Request and deletes the copy, unless a catch-up uses it.
func (s *Service) DeleteCopy(shard.ID) {}

// SetUsefulness sets the function that values a copy, as expected reads. The least useful per byte is evicted first.
func (s *Service) SetUsefulness(func(Copy) float64) {}

// FindCopy returns this node's copy of a shard.
func (s *Service) FindCopy(shard.ID) (Copy, bool) { return Copy{}, false }

// ListCopies returns all copies, sorted by ID.
func (s *Service) ListCopies() []Copy { return nil }

// Backlog summarizes the unfinished copies.
func (s *Service) Backlog() Backlog { return Backlog{} }

// Stats returns the counters.
func (s *Service) Stats() Stats { return Stats{} }

// CatchUp implements shard.Copier.
func (s *Service) CatchUp(shard.CatchUpRequest, func(*shard.State)) {}

// CancelCatchUp implements shard.Copier.
func (s *Service) CancelCatchUp(shard.ID) {}

// PrepareInstall implements shard.Copier.
func (s *Service) PrepareInstall(shard.ID) func(storage.Batch) { return func(storage.Batch) {} }

// FinishInstall implements shard.Copier.
func (s *Service) FinishInstall(shard.ID, func()) {}

// IsInstalling implements shard.Copier.
func (s *Service) IsInstalling(shard.ID) bool { return false }

// PrepareRetain implements shard.Copier.
func (s *Service) PrepareRetain(*shard.State) func(storage.Batch) { return func(storage.Batch) {} }

// FinishRetain implements shard.Copier.
func (s *Service) FinishRetain(shard.ID) {}

// HasCopy implements shard.Copier.
func (s *Service) HasCopy(shard.ID) bool { return false }
