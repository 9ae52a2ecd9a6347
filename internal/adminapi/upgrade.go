package adminapi

import "sunkv/internal/version"

// UpgradeStatus is the reply to GET /v1/upgrade and to POST /v1/upgrade/finalize.
type UpgradeStatus struct {
	ClusterVersion version.Number `json:"cluster_version"`
	// TargetVersion is the highest version that any node supports. An upgrade is under way while it is above ClusterVersion.
	TargetVersion version.Number `json:"target_version"`
	Nodes         []NodeVersions `json:"nodes"`
}

// NodeVersions describes one member's part in an upgrade.
type NodeVersions struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	HasAnswered bool   `json:"answered"`
	// Binary and ActiveVersion, the cluster version that the node has stored, are absent unless it has answered.
	Binary        string         `json:"binary,omitempty"`
	ActiveVersion version.Number `json:"active_version,omitempty"`
	// MaxVersion is the highest version of the node's binary, or without an answer that of the one it last reported.
	MaxVersion version.Number `json:"max_version"`
	// Blocker says why the node prevents finalizing TargetVersion.
	Blocker string `json:"blocker,omitempty"`
	// Incompatibility is that of NodeStatus.
	Incompatibility string `json:"incompatibility,omitempty"`
}

// FinalizeUpgrade is the body of POST /v1/upgrade/finalize.
type FinalizeUpgrade struct {
	// SkippedNames holds silent nodes that last ran an older binary. They can return only with the new one.
	SkippedNames []string `json:"skip,omitempty"`
}
