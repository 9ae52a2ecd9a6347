package adminapi

// AcceptLoss is the body of POST /v1/node/accept-loss.
type AcceptLoss struct {
	Names []string `json:"names"`
}

// Acceptance is the response to POST /v1/node/accept-loss.
type Acceptance struct {
	// AppliedNodes no longer wait for the named nodes.
	AppliedNodes []string `json:"applied_nodes"`
	// UnreachedNodes did not answer, and may still wait.
	UnreachedNodes []string `json:"unreached_nodes,omitempty"`
}
