package mutation

func init() {
	const lifecycle, services = "internal/control/lifecycle:", "internal/node/services:"
	// journal/erasure.md explains these rules.
	mutations = append(mutations, []mutation{
		{"erasure_keep_replicas", lifecycle + "TestSalvageAfterAllNodesAreRestoredFromSnapshots", "no node that answers holds", []patch{
			{"replication/multiraft/orphans.go", "h.Fence(g.id)", "h.Purge(g.id)"},
		}},
		{"erasure_unlisted_sources", lifecycle + "TestSalvageAfterAllNodesAreRestoredFromSnapshots", "no node that answers holds", []patch{
			{"control/inventory/inventory.go", "range unlisted.ReplicaInfos", "range unlisted.ReplicaInfos[:0]"},
		}},
		{"erasure_quorum_has_entries", lifecycle + "TestOrphanStaysUntilAQuorumHasItsEntries", "erasure: ", []patch{
			{"control/redundancy/redundancy.go", "member.Node() == leader.Leader ||", "true ||"},
		}},
		{"erasure_orphan_as_base", services + "TestOrphanWithLostWritesIsNoBaseForACopy", "replicas differ", []patch{
			{"control/redundancy/redundancy.go", "reply.HasWholeHistory && !c.config.Detector.HasWaivers() && ", ""},
		}},
		{"erasure_removed_node", lifecycle + "TestRemovedNodeStaysASourceUntilItsShardIsRecovered", "erasure: ", []patch{
			{"control/membership/service.go", " && s.config.OrphanReplicas() == 0", ""},
		}},
		{"erasure_eviction", lifecycle + "TestRetainedCopyIsNotEvictedWhileItsShardHasNoQuorum", "erasure: ", []patch{
			{"replication/staging/retention.go", "if s.mayEvict(t) {", "if true {"},
		}},
		{"erasure_quota", lifecycle + "TestRetainedCopyIsNotEvictedWhileItsShardHasNoQuorum", "erasure: ", []patch{
			{"replication/staging/quota.go", " || !s.mayEvict(t)", ""},
		}},
		{"erasure_trusts_failure_view", lifecycle + "TestLastCopyDoesNotExpireBeforeFailuresAreKnown", "erasure: ", []patch{
			{"control/redundancy/redundancy.go", "if now < expiryTime {", `failedCount := 0
	for _, node := range c.config.Topology.Nodes() {
		if c.config.Topology.Health(node.ID) != c.config.Topology.Health(c.config.Topology.Self().ID) {
			failedCount++
		}
	}
	if now < expiryTime || failedCount < 2 {`},
		}},
		{"erasure_stale_confirmation", lifecycle + "TestLastCopyDoesNotExpireWithConfirmationFromBeforePause", "erasure: ", []patch{
			{"control/redundancy/redundancy.go", "if now < expiryTime {", "if expiryTime != 0 {"},
		}},
		{"erasure_address", services + "TestReusedAddressReplacesNoNode", "health of", []patch{
			{"control/membership/clusterstate/edit.go", "other.Name == node.Name &&", "(other.Name == node.Name || other.PeerAddress == node.PeerAddress) &&"},
		}},
		{"erasure_replaced_id_returns", services + "TestShardsServeWhenUnmountedVolumesReturn", "request with value", []patch{
			{"control/membership/clusterstate/edit.go", "STATUS_REPLACED", "STATUS_SUPERSEDED"},
		}},
		{"erasure_partial_hold_check", services + "TestDetectorWaitsBetweenBatchesOfHeldReplicas", "early verification", []patch{
			{"replication/rollback/detector.go", "d.identity.IsAbandoned || d.config.Gate.IsRechecking()", "d.identity.IsAbandoned"},
		}},
		{"erasure_late_relayed_position", services + "TestRelayedPositionAppliesBetweenBatchesOfHeldReplicas", "early verification", []patch{
			{"replication/rollback/relay.go", "&& !d.identity.IsAbandoned {", "&& !d.identity.IsAbandoned && !d.config.Gate.IsRechecking() {"},
		}},
		{"erasure_gate_repair", services + "TestRestartGateWaitsForRepair", "unsafe restart gate", []patch{
			{"node/readiness/server.go", "g.advanceScan(scan, result)", `""`},
		}},
		{"erasure_gate_catch_up", services + "TestRestartGateWaitsForALaggingVoter", "unsafe restart gate", []patch{
			{"node/readiness/survey.go", "if status.IsLeader &&", "if false &&"},
		}},
	}...)
}
