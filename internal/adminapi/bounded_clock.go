package adminapi

// BoundedClock describes a node's knowledge of true time. One of its fields is set while bounded clocks are on.
type BoundedClock struct {
	// ErrorSeconds is the current error bound.
	ErrorSeconds float64 `json:"error_seconds,omitempty"`
	// FallbackCause is why the node uses no bound.
	FallbackCause string `json:"fallback_cause,omitempty"`
}
