package adminapi

import (
	"net/url"
	"strconv"
	"strings"
)

// CanceledShard is an element of the body of POST /v1/restore/cancel, which has at most MaxBatchShardCount.
type CanceledShard struct {
	Name string `json:"name"`
	// OriginID and OriginIndex identify the shard's state in the backup.
	OriginID    uint64 `json:"origin_id,string"`
	OriginIndex uint64 `json:"origin_index"`
	// IsReplacement selects the shard that is being loaded to replace that of Name.
	IsReplacement bool `json:"is_replacement,omitempty"`
}

// RestoreOptions holds the query parameters of POST /v1/restore.
type RestoreOptions struct {
	// Regions, unless it is nil, replaces the allowed regions in the backup.
	Regions []string `json:"regions"`
	// As, if set, replaces the shard's name in the backup, and the hash tag of its keys.
	As string `json:"as,omitempty"`
	// Replace gives the name of an existing shard to the restored one, and keeps the former as an archive. It changes
	// nothing if the existing shard is itself a replacement from this backup, unless ReplacedID is its id.
	Replace bool `json:"replace,omitempty"`
	// ReplacedID, if set, is the only shard that may be replaced.
	ReplacedID string `json:"replaced_id,omitempty"`
	// RequiresReservation is set by a caller that has reserved the name. It refuses a name that was dropped or released since.
	RequiresReservation bool `json:"-"`
	// Target is set by a job with Replace. It refuses a replacement that an operator has abandoned since the job's start.
	Target ReplacementTarget `json:"-"`
}

// ReplacementTarget is the state of a shard's name at one instant. The zero value allows any state.
type ReplacementTarget struct {
	ShardID uint64
	// DroppedIncomingID is that of the last incoming shard of ShardID if that is dropped, and otherwise 0.
	DroppedIncomingID uint64
}

// EncodeQuery returns the options in the format of a URL's query.
func (o RestoreOptions) EncodeQuery() string {
	query := url.Values{"as": {o.As}, "replace": {strconv.FormatBool(o.Replace)}, "replaced_id": {o.ReplacedID}}
	query.Set("requires_reservation", strconv.FormatBool(o.RequiresReservation))
	if o.Regions != nil {
		query.Set("regions", strings.Join(o.Regions, ","))
	}
	return query.Encode()
}

// ParseRestoreOptions is the inverse of RestoreOptions.EncodeQuery.
func ParseRestoreOptions(query url.Values) RestoreOptions {
	options := RestoreOptions{As: query.Get("as"), Replace: query.Get("replace") == "true", ReplacedID: query.Get("replaced_id")}
	options.RequiresReservation = query.Get("requires_reservation") == "true"
	if query.Has("regions") {
		options.Regions = append([]string{}, strings.FieldsFunc(query.Get("regions"), func(letter rune) bool { return letter == ',' })...)
	}
	return options
}
