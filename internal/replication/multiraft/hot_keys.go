package multiraft

import "sunkv/internal/replication/replica"

// ObserveSession sets the observer, which is called like the done callback of a request.
func (h *Host) ObserveSession(observer replica.SessionObserver) { h.env.SessionObserver = observer }

// HotKeyStats returns the counters of conditional commits and visibility times.
func (h *Host) HotKeyStats() replica.HotKeyStats { return h.env.HotKeys }
