package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/node/admin"
	"sunkv/internal/platform/sharedmemory"
	"sunkv/internal/platform/vmclock"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/topology"
)

// closeContactsTimeout bounds the wait for the last write of a clean stop.
const closeContactsTimeout = time.Second

// openVolatileStore returns nil if the record is unavailable, which costs availability but not safety.
func (b *boot) openVolatileStore() rollback.VolatileStore {
	var err error
	if b.sequenceRecord, err = sharedmemory.Open(fmt.Sprintf("%016x", uint64(b.self.ID))); err != nil {
		b.config.Logger.Warn("cannot keep the write sequence in shared memory, so a restart of this process counts as a reboot", "error", err)
		return nil
	}
	// A snapshot of the machine includes the record, so the boot after a restore must not find it.
	var stamps vmclock.Stamps
	if guard := b.config.MachineGuard; guard != nil {
		stamps = guard.ComputeStamps()
	}
	b.sequenceRecord.SetStamps(stamps.Memory, stamps.Clock)
	return b.sequenceRecord
}

// closeContacts records a clean stop, so that the next boot waits for no other voter.
func (b *boot) closeContacts(lifetime context.Context) {
	ctx, finish := context.WithTimeout(lifetime, closeContactsTimeout)
	defer finish()
	b.loop.Post(func() { b.services.Detector.CloseContacts(finish) })
	<-ctx.Done()
}

func (e endpoints) requireCompatibleNodes(names []string) error {
	nodes := slices.DeleteFunc(slices.Clone(e.services.Topology.Nodes()), func(node topology.Node) bool { return !slices.Contains(names, node.Name) })
	if err := operation.RequireCompatibleNodes(e.transport, nodes); err != nil {
		return adminapi.Errorf(http.StatusConflict, "%v", err)
	}
	return nil
}

func (e endpoints) newOperator(request *http.Request) *lifecycle.Operator {
	return e.services.Lifecycle.NewOperator(operation.NewContextRunner(request.Context(), e.loop))
}

func (e endpoints) acceptLoss(request *http.Request) (any, error) {
	var body adminapi.AcceptLoss
	if err := admin.DecodeJSON(request, &body); err != nil {
		return nil, err
	}
	if len(e.services.Topology.Nodes()) == 0 {
		return nil, adminapi.Errorf(http.StatusConflict, "this node has not joined the cluster: pass --admin of one that has")
	}
	if err := e.requireCompatibleNodes(body.Names); err != nil {
		return nil, err
	}
	acceptRequest, err := e.newOperator(request).BuildAcceptRequest(body.Names)
	if err != nil {
		return nil, adminapi.Errorf(http.StatusConflict, "%v", err)
	}
	return admin.Await(request.Context(), e.server, func(done func(adminapi.Acceptance, error)) {
		e.services.Detector.SendAcceptRequest(acceptRequest, e.services.Topology.Nodes(), func(acceptance rollback.Acceptance, err error) {
			if err != nil {
				err = adminapi.Errorf(http.StatusBadRequest, "%v", err)
			} else {
				e.backupJobs.RecordLoss("the loss of a node's disk was accepted", 0)
			}
			done(adminapi.Acceptance(acceptance), err)
		})
	})
}
