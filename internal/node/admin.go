package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/node/admin"
	"sunkv/internal/topology"
)

// healthTimeout is how long the event loop of a healthy node may take to run a callback.
const healthTimeout = 5 * time.Second

// endpoints holds the handlers that concern the node and its membership.
type endpoints struct {
	*boot
	server *admin.Server
}

func (b *boot) newAdminServer() *admin.Server {
	server := admin.NewServer(b.loop, b.config.Logger)
	e := endpoints{boot: b, server: server}
	server.Handle("GET /healthz", e.checkHealth)
	server.Handle("GET /readyz", func(request *http.Request) (any, error) {
		return nil, convertUnreadyCause(cmp.Or(e.findUnreadyCause(), redactCause(request, e.findRestartBlocker(request.Context()))))
	})
	server.Handle("GET /readyz/serving", e.checkServing)
	server.Handle("GET /readyz/stop", e.checkStop)
	server.Handle("GET /v1/stats", e.getStats)
	server.Handle("GET /v1/status", func(request *http.Request) (any, error) { return e.collectStatus(request.Context()) })
	server.Handle("GET /v1/overview", e.getOverview)
	server.Handle("GET /v1/nodes", e.listNodes)
	server.Handle("GET /v1/slots", e.listSlots)
	server.Handle("GET /v1/settings", e.getSettings)
	server.Handle("PATCH /v1/settings", e.patchSettings)
	server.Handle("POST /v1/init", e.initializeCluster)
	server.Handle("GET /v1/regions", e.listRegions)
	server.Handle("POST /v1/region/add", e.newRegionHandler(b.services.Membership.AddRegion))
	server.Handle("POST /v1/region/remove", e.newRegionHandler(b.services.Membership.RemoveRegion))
	server.Handle("POST /v1/node/remove", e.newRemovalHandler(e.removeNodes))
	server.Handle("POST /v1/node/cancel-removal", e.newRemovalHandler(e.cancelRemoval))
	server.Handle("POST /v1/node/accept-loss", e.acceptLoss)
	server.Handle("GET /v1/upgrade", e.getUpgradeStatus)
	server.Handle("POST /v1/upgrade/finalize", e.finalizeUpgrade)
	server.HandleHTTP("GET /metrics", e.newMetricsHandler())
	server.HandleHTTP("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	server.HandleHTTP("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	server.HandleHTTP("GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	admin.AddDashboard(server)
	admin.AddStopReservationEndpoints(server, b.services.StopReservations)
	admin.AddCheckEndpoints(server, b.services.Checksum, b.backupJobs)
	admin.AddShardEndpoints(server, b.services.Placement)
	admin.AddLifecycleEndpoints(server, b.services.Lifecycle, b.backupJobs)
	admin.AddBackupJobEndpoints(server, b.backupJobs)
	admin.AddDemandEndpoints(server, b.services.Demand, b.services.Catalog, b.loop, b.services.ScenarioClock(), b.config.isBelowMinReserve)
	return server
}

func (e endpoints) checkHealth(request *http.Request) (any, error) {
	return nil, e.runProbe(request, func() string { return "" })
}

// checkServing answers 404 for a draining node if the query has drain=404. A load balancer that closes the sessions of a
// failed node then leaves these open, so that the node can answer their last commands.
func (e endpoints) checkServing(request *http.Request) (any, error) {
	if request.URL.Query().Get("drain") == "404" && (e.isDraining.Load() || e.services.Membership.IsRetired(e.self.ID)) {
		return nil, adminapi.Errorf(http.StatusNotFound, "the node is draining its client connections")
	}
	return nil, e.runProbe(request, e.findServingBlocker)
}

// runProbe fails unless findCause, which runs on the event loop, returns "" within healthTimeout.
func (e endpoints) runProbe(request *http.Request, findCause func() string) error {
	ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
	defer cancel()
	cause, err := admin.Call(ctx, e.server, findCause)
	if err != nil {
		return adminapi.Errorf(http.StatusServiceUnavailable, "the event loop has not responded for %v", healthTimeout)
	}
	return convertUnreadyCause(cause)
}

func (e endpoints) checkStop(request *http.Request) (any, error) {
	return admin.Await(request.Context(), e.server, func(done func(any, error)) {
		e.services.RestartGate.CheckStop(func(cause string) { done(nil, convertUnreadyCause(redactCause(request, cause))) })
	})
}

// redactCause hides why a stop is unsafe from a caller without the admin password, because cause can name a shard.
func redactCause(request *http.Request, cause string) string {
	if cause == "" || admin.IsTrusted(request) {
		return cause
	}
	return "stopping a node is not safe yet: send the admin password to see the cause"
}

func convertUnreadyCause(cause string) error {
	if cause != "" {
		return adminapi.Errorf(http.StatusServiceUnavailable, "%s", cause)
	}
	return nil
}

// requireMembership fails while this node knows no cluster.
func (e endpoints) requireMembership() error {
	if e.services.Membership.ClusterID() == 0 {
		return adminapi.Errorf(http.StatusServiceUnavailable, "node %s is not in a cluster: %s", e.self.Name, e.services.UnreadyCause())
	}
	return nil
}

func (e endpoints) getStats(request *http.Request) (any, error) {
	includeMoves := request.URL.Query().Get("moves") == "true"
	return admin.Call(request.Context(), e.server, func() adminapi.Stats { return e.addProcessResources(e.services.Stats(includeMoves)) })
}

func (e endpoints) collectStatus(ctx context.Context) (adminapi.Status, error) {
	if err := e.requireMembership(); err != nil {
		return adminapi.Status{}, err
	}
	return admin.Await(ctx, e.server, func(done func(adminapi.Status, error)) {
		e.status.Collect(func(status adminapi.Status) { done(status, nil) })
	})
}

func (e endpoints) getOverview(request *http.Request) (any, error) {
	if err := e.requireMembership(); err != nil {
		return nil, err
	}
	return admin.Await(request.Context(), e.server, func(done func(adminapi.Overview, error)) {
		e.status.CollectOverview(func(overview adminapi.Overview) { done(overview, nil) })
	})
}

func (e endpoints) listNodes(request *http.Request) (any, error) {
	status, err := e.collectStatus(request.Context())
	return adminapi.NodeList{Nodes: status.Nodes}, err
}

func (e endpoints) listSlots(*http.Request) (any, error) {
	if err := convertUnreadyCause(e.findUnreadyCause()); err != nil {
		return nil, err
	}
	var owned adminapi.SlotList
	for slot := range uint16(topology.SlotCount) {
		if e.services.Topology.SlotOwner(e.self.Region, slot) == e.self.ID {
			owned.Slots = append(owned.Slots, slot)
		}
	}
	return owned, nil
}

func (e endpoints) getSettings(*http.Request) (any, error) {
	return e.services.Topology.Settings(), e.requireMembership()
}

func (e endpoints) patchSettings(request *http.Request) (any, error) {
	var patch json.RawMessage
	if err := admin.DecodeJSON(request, &patch); err != nil {
		return nil, err
	}
	return admin.Await(request.Context(), e.server, func(done func(topology.Settings, error)) {
		e.services.UpdateSettings(patch, func(settings topology.Settings, err error) { done(settings, classifyMembershipError(err)) })
	})
}

// initializeCluster takes a patch of the default settings. With ?nodes=N, it refuses until N nodes have asked to join.
func (e endpoints) initializeCluster(request *http.Request) (any, error) {
	var patch json.RawMessage
	if err := admin.DecodeJSON(request, &patch); err != nil {
		return nil, err
	}
	nodeCountText := request.URL.Query().Get("nodes")
	expectedNodeCount, err := strconv.Atoi(nodeCountText)
	if err != nil && nodeCountText != "" {
		return nil, adminapi.Errorf(http.StatusBadRequest, "nodes is %q: expected an integer", nodeCountText)
	}
	return nil, e.changeMembership(request.Context(), func(done func(error)) {
		if count := e.services.Membership.CandidateCount(); e.services.Membership.ClusterID() == 0 && count < expectedNodeCount {
			done(fmt.Errorf("%d of %d nodes have asked node %s to join", count, expectedNodeCount, e.self.Name))
			return
		}
		e.services.Init(patch, done)
	})
}

// newRemovalHandler returns a handler that applies change to the nodes in the request's body.
func (e endpoints) newRemovalHandler(change func(request *http.Request, names []string) error) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		var body adminapi.RemoveNode
		if err := admin.DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		if body.Name != "" {
			body.Names = append(body.Names, body.Name)
		}
		return nil, change(request, body.Names)
	}
}

func (e endpoints) removeNodes(request *http.Request, names []string) error {
	if err := e.newOperator(request).RequireLostNodesStopped(names); err != nil {
		return adminapi.Errorf(http.StatusConflict, "%v", err)
	}
	return e.changeMembership(request.Context(), func(done func(error)) {
		if err := e.requireCompatibleNodes(names); err != nil {
			done(fmt.Errorf("%w: %w", clusterstate.ErrInvalid, err))
			return
		}
		e.services.Balancing.RemoveNodes(names, done)
	})
}

func (e endpoints) cancelRemoval(request *http.Request, names []string) error {
	return e.changeMembership(request.Context(), func(done func(error)) { e.services.Balancing.CancelRemoval(names, done) })
}

func (e endpoints) listRegions(*http.Request) (any, error) {
	return e.services.Membership.ListRegions(), e.requireMembership()
}

// newRegionHandler returns a handler that applies change to the region in the request's body.
func (e endpoints) newRegionHandler(change func(name string, done func(error))) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		var body adminapi.RegionChange
		if err := admin.DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		if err := e.changeMembership(request.Context(), func(done func(error)) { change(body.Name, done) }); err != nil {
			return nil, err
		}
		return e.listRegions(request)
	}
}

func (e endpoints) changeMembership(ctx context.Context, start func(done func(error))) error {
	_, err := admin.Await(ctx, e.server, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, classifyMembershipError(err)) })
	})
	return err
}

// classifyMembershipError gives status 400 to invalid requests, and 503 to failures that can be retried.
func classifyMembershipError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, clusterstate.ErrInvalid):
		return adminapi.Errorf(http.StatusBadRequest, "%v", err)
	default:
		return adminapi.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
}
