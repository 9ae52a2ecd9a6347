// Package version numbers the formats of peer messages, log entries and stored data.
package version

import "math"

// Number identifies a peer protocol, a stored format and the effects of log entries.
type Number uint32

// Unknown is above the versions of every binary.
const Unknown Number = math.MaxUint32
