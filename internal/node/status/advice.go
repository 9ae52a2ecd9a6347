package status

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

const (
	codeRegionsSilent = "most_regions_silent"
	withheldAdvice    = ": silent nodes may be running behind a partition, so give up no disk until the network is checked"
)

// lossAdvicePattern matches the last clauses of a message, from the first that names a command that can lose writes.
// It applies to text, so that it also covers the warnings of other nodes and releases.
var lossAdvicePattern = regexp.MustCompile(`: [^:]*sunkv ((shard |catalog )?recover|node accept-loss|node remove).*$`)

// addPartitionWarnings puts the signs of a partition first. If there is any, it removes all advice that loses the writes of
// nodes that still run. reachedRegions have answered directly or through a relay.
func addPartitionWarnings(clusterView topology.Topology, warnings []adminapi.Warning, cuts cutSummary, reachedRegions []string, totals *clusterTotals) []adminapi.Warning {
	silentRegions := map[string]bool{}
	for _, node := range clusterView.Nodes() {
		silentRegions[node.Region] = true
	}
	regionCount := len(silentRegions)
	for _, region := range reachedRegions {
		delete(silentRegions, region)
	}
	for _, node := range totals.JoiningNodes {
		delete(silentRegions, node.Region)
	}
	hasRelayedRegion := slices.ContainsFunc(warnings, func(warning adminapi.Warning) bool { return warning.Code == codeLinkDown })
	signs := []adminapi.Warning{}
	if 2*len(silentRegions) >= regionCount && len(silentRegions) > 0 && !totals.HasIncompatibility {
		signs = append(signs, adminapi.Warning{Code: codeRegionsSilent, Message: fmt.Sprintf(
			"node %s reaches only %d of %d regions, and cannot tell their failure from a partition, behind which they still serve: ask a node in each of them",
			clusterView.Self().Name, regionCount-len(silentRegions), regionCount)})
	} else if len(cuts.confirmed) > 0 && !hasRelayedRegion {
		signs = append(signs, adminapi.Warning{Code: codeLinkDown, Message: fmt.Sprintf(
			"some nodes do not hear each other across %s, although they are running: check the network there", strings.Join(cuts.confirmed, ", "))})
	}
	if len(signs) == 0 && !hasRelayedRegion && !cuts.hasCut {
		return warnings
	}
	for _, warning := range warnings {
		warning.Message = lossAdvicePattern.ReplaceAllLiteralString(warning.Message, withheldAdvice)
		signs = append(signs, warning)
	}
	return signs
}
