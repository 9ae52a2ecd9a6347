package devcluster

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

const (
	readyTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// Repair starts sooner than in production, so that a short experiment shows it.
	repairAfterSeconds       = 30
	regionRepairAfterSeconds = 60
)

// initialize forms the cluster unless it exists, stores the settings and waits until every node serves.
func (c *Cluster) initialize(ctx context.Context) error {
	if err := c.waitForAllNodes(ctx, newProbe("/healthz")); err != nil {
		return err
	}
	settings := map[string]any{
		"link_mbit_s": c.options.LinkMbitS, "repair_after_seconds": repairAfterSeconds, "region_repair_after_seconds": regionRepairAfterSeconds,
	}
	if c.options.BoundedClocks {
		settings["bounded_clocks"] = true
	}
	if c.options.Policy != "" {
		settings["policy"] = c.options.Policy
	}
	err := c.retryUntilSuccess(ctx, "initialize the cluster", func(ctx context.Context) error {
		return c.newAnyAdminClient().Post(ctx, fmt.Sprint("/v1/init?nodes=", len(c.supervisors)), settings, nil)
	})
	if err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	err = c.retryUntilSuccess(ctx, "store the settings", func(ctx context.Context) error {
		if len(c.RegionalAddresses()) > 0 {
			settings["regional_addresses"] = c.listActiveRegionalAddresses()
		}
		return c.newAnyAdminClient().Patch(ctx, "/v1/settings", settings, nil)
	})
	if err != nil {
		return err
	}
	return c.waitForAllNodes(ctx, c.checkRegionalAddresses)
}

// listActiveRegionalAddresses omits the regions whose nodes were all removed, since those may no longer exist.
func (c *Cluster) listActiveRegionalAddresses() map[string]string {
	addresses := c.RegionalAddresses()
	maps.DeleteFunc(addresses, func(region, _ string) bool {
		return !slices.ContainsFunc(c.supervisors, func(s *supervisor) bool { return s.node.Region == region && !s.hasExitedCleanly() })
	})
	return addresses
}

// checkRegionalAddresses fails until the node of client has learned the addresses of the load balancers.
func (c *Cluster) checkRegionalAddresses(ctx context.Context, client *adminapi.Client) error {
	var settings topology.Settings
	if err := client.Get(ctx, "/v1/settings", &settings); err != nil {
		return err
	}
	for region, expected := range c.listActiveRegionalAddresses() {
		if address := settings.RegionalAddresses[region]; address != expected {
			return fmt.Errorf("the regional address of %s is %q: expected %s", region, address, expected)
		}
	}
	return nil
}

// nodeCheck returns nil if the node of client is in the expected state.
type nodeCheck func(ctx context.Context, client *adminapi.Client) error

func newProbe(path string) nodeCheck {
	return func(ctx context.Context, client *adminapi.Client) error { return client.Get(ctx, path, nil) }
}

// newAnyAdminClient returns a client of the first node that has not been removed.
func (c *Cluster) newAnyAdminClient() *adminapi.Client {
	index := slices.IndexFunc(c.supervisors, func(s *supervisor) bool { return !s.hasExitedCleanly() })
	return c.NewAdminClient(c.supervisors[max(index, 0)].node)
}

// WaitUntilReady waits until every node serves, except those that exited cleanly. It fails if a node crashes meanwhile, or after 2 minutes.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.waitForAllNodes(ctx, newProbe("/readyz"))
}

func (c *Cluster) waitForAllNodes(ctx context.Context, check nodeCheck) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, supervisor := range c.supervisors {
		client := c.NewAdminClient(supervisor.node)
		group.Go(func() error {
			return c.retryUntilSuccess(ctx, "wait for node "+supervisor.node.Name, func(ctx context.Context) error {
				if supervisor.hasExitedCleanly() {
					return nil
				}
				return check(ctx, client)
			})
		})
	}
	return group.Wait()
}

// retryUntilSuccess repeats attempt until it succeeds, it is refused as invalid, a node crashes or time runs out.
func (c *Cluster) retryUntilSuccess(ctx context.Context, description string, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if crash := c.Err(); crash != nil {
			return crash
		}
		if adminapi.HasStatus(err, http.StatusBadRequest) {
			return fmt.Errorf("%s: %w", description, err)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w (last error: %w)", description, ctx.Err(), err)
		}
	}
}

// RestartNode stops a node with SIGTERM, waits for its exit, starts it again and waits until every node serves.
func (c *Cluster) RestartNode(ctx context.Context, name string) error {
	target, err := c.resolveTarget(name, nodeTarget)
	if err != nil {
		return err
	}
	err = target.supervisors[0].terminate(readyTimeout)
	target.supervisors[0].restart()
	if err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}
