package adminapi

import "time"

// StopRequest is the body of POST /v1/node/reserve and /v1/node/release. It has either Names, or Region and Zone.
type StopRequest struct {
	Names  []string `json:"names,omitempty"`
	Region string   `json:"region,omitempty"`
	Zone   string   `json:"zone,omitempty"`
	// Owner names the tool. A release ends only the reservations with the same Owner.
	Owner string `json:"owner"`
	// Seconds is the duration of a reservation.
	Seconds float64 `json:"seconds,omitempty"`
}

// StopReservation allows the nodes with Names to stop until Expiry.
type StopReservation struct {
	Names  []string  `json:"names"`
	Expiry time.Time `json:"expiry"`
}
