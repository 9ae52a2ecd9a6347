package devcluster

import (
	"fmt"
	"slices"
	"strings"
)

type targetKind string

const (
	regionTarget targetKind = "region"
	nodeTarget   targetKind = "node"
	linkTarget   targetKind = "link"
)

// target is the resolved target of a fault.
type target struct {
	kind targetKind
	name string
	// supervisors is set for a region or a node, and the two regions for a link.
	supervisors          []*supervisor
	fromRegion, toRegion string
}

// resolveTarget finds the region, node or link called name, which must be of one of allowedKinds.
func (c *Cluster) resolveTarget(name string, allowedKinds ...targetKind) (target, error) {
	regions := c.options.Regions
	resolved := target{name: name}
	if from, to, _ := strings.Cut(name, "/"); from != to && slices.Contains(regions, from) && slices.Contains(regions, to) {
		resolved.kind, resolved.fromRegion, resolved.toRegion = linkTarget, from, to
	}
	for _, supervisor := range c.supervisors {
		switch name {
		case supervisor.node.Region:
			resolved.kind, resolved.supervisors = regionTarget, append(resolved.supervisors, supervisor)
		case supervisor.node.Name:
			resolved.kind, resolved.supervisors = nodeTarget, append(resolved.supervisors, supervisor)
		}
	}
	if slices.Contains(allowedKinds, resolved.kind) {
		return resolved, nil
	}
	examples := map[targetKind]string{regionTarget: regions[0], nodeTarget: regions[0] + "-1", linkTarget: regions[0] + "/" + regions[1]}
	var expected []string
	for _, kind := range allowedKinds {
		expected = append(expected, fmt.Sprintf("a %s such as %s", kind, examples[kind]))
	}
	return resolved, fmt.Errorf("target is %q: expected %s (regions: %s; nodes per region: %d)",
		name, strings.Join(expected, " or "), strings.Join(regions, ", "), c.options.NodesPerRegion)
}
