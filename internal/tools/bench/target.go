package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/scenario"
)

// Node is an element of "nodes" in cluster.json.
type Node = devcluster.Node

// Target is the cluster that a run drives.
type Target struct {
	Nodes []Node
	// HasManualFaults states that the operator injects the scenario's faults on schedule, if sendFault is nil.
	HasManualFaults bool
	// ClientCredentials is nil for a cluster without TLS.
	ClientCredentials *certs.Caller

	// local is set if this process runs the cluster. It then caps the links and counts their bytes.
	local     *devcluster.Cluster
	sendFault func(context.Context, devcluster.Fault) error
	// adminCredentials is nil for a cluster without TLS.
	adminCredentials *certs.Caller
}

// LoadTarget reads a cluster.json. If `sunkv dev` wrote it, that process injects the faults.
func LoadTarget(path string) (*Target, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var manifest devcluster.Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if len(manifest.Nodes) == 0 || len(manifest.Nodes) > math.MaxInt16 {
		return nil, fmt.Errorf("%s lists %d nodes: expected 1 to %d", path, len(manifest.Nodes), math.MaxInt16)
	}
	for index, node := range manifest.Nodes {
		if node.Name == "" || node.Region == "" || node.ClientAddress == "" || node.AdminAddress == "" {
			return nil, fmt.Errorf("%s: node %d lacks one of name, region, client_address and admin_address", path, index+1)
		}
	}
	target := &Target{Nodes: manifest.Nodes}
	if manifest.CertsDirectory != "" {
		if target.ClientCredentials, err = certs.LoadClient(manifest.CertsDirectory); err != nil {
			return nil, err
		}
		if target.adminCredentials, err = certs.LoadAdmin(manifest.CertsDirectory); err != nil {
			return nil, err
		}
	}
	if manifest.ControlAddress != "" {
		target.sendFault = func(ctx context.Context, fault devcluster.Fault) error {
			return devcluster.SendFault(ctx, filepath.Dir(path), fault)
		}
	}
	return target, nil
}

// GroupByRegion returns the nodes of each of regions, which must be exactly the cluster's regions.
func (t *Target) GroupByRegion(regions []string) ([][]Node, error) {
	groups := make([][]Node, len(regions))
	for _, node := range t.Nodes {
		index := slices.Index(regions, node.Region)
		if index < 0 {
			return nil, fmt.Errorf("node %s is in region %q, which is not one of the scenario's regions %v", node.Name, node.Region, regions)
		}
		groups[index] = append(groups[index], node)
	}
	for index, group := range groups {
		if len(group) == 0 {
			return nil, fmt.Errorf("the cluster has no node in the scenario's region %q", regions[index])
		}
	}
	return groups, nil
}

// copyWithNodes returns a copy of t that calls only nodes.
func (t *Target) copyWithNodes(nodes ...Node) *Target {
	copied := *t
	copied.Nodes = nodes
	return &copied
}

func (t *Target) listRegionNodes(region string) []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return node.Region != region })
}

// ListClientAddresses returns the client address of each of nodes.
func ListClientAddresses(nodes []Node) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// estimateCoreCount sizes the preload's concurrency.
func (t *Target) estimateCoreCount() int {
	if t.local != nil {
		return min(runtime.NumCPU(), 4*len(t.Nodes))
	}
	return 2 * len(t.Nodes)
}

func (t *Target) newAdminClient(nodeIndex int) *adminapi.Client {
	return t.NewAdminClient(t.Nodes[nodeIndex%len(t.Nodes)])
}

// NewAdminClient returns a client for the admin API of node.
func (t *Target) NewAdminClient(node Node) *adminapi.Client {
	return node.NewAdminClient(t.adminCredentials)
}

// CheckFaultSupport refuses to leave out the requests of faults that nobody injects.
func (t *Target) CheckFaultSupport(faultCount int) error {
	if faultCount > 0 && t.sendFault == nil && !t.HasManualFaults {
		return fmt.Errorf("the scenario has %d faults, which only `sunkv dev` can inject: inject them yourself and pass --manual-faults", faultCount)
	}
	return nil
}

// CapLinks tells the cluster the capacity of its links, and caps them if they are emulated.
func (t *Target) CapLinks(ctx context.Context, mbitS float64) error {
	err := t.PatchSettings(ctx, map[string]any{"link_mbit_s": mbitS})
	var regions []string
	for _, node := range t.Nodes {
		if t.sendFault == nil || slices.Contains(regions, node.Region) {
			continue
		}
		for _, earlier := range regions {
			err = cmp.Or(err, t.sendFault(ctx, devcluster.Fault{Action: "cap", Target: earlier + "/" + node.Region, Value: mbitS}))
		}
		regions = append(regions, node.Region)
	}
	return err
}

// InjectFault starts a fault at offset from origin, or tells the operator to.
func (t *Target) InjectFault(ctx context.Context, origin time.Time, offset time.Duration, fault scenario.Fault, progress *loadgen.Progress) error {
	if err := loadgen.SleepUntil(ctx, origin.Add(offset)); err != nil {
		return err
	}
	progress.Printf("fault at replay time %.1f s: %s %s for %v, value %v", offset.Seconds(), fault.Action, fault.Target, fault.Duration, fault.Value)
	// A rollback that is never undone is a copy that is never used.
	if t.sendFault == nil || fault.Action == "rollback" && fault.Duration == 0 {
		return nil
	}
	return t.sendFault(ctx, devcluster.Fault{Action: fault.Action, Target: fault.Target, Duration: fault.Duration, Value: fault.Value})
}
