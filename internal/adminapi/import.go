package adminapi

// MaxListedRowCount bounds RowSample.Rows.
const MaxListedRowCount = 20

// Imported is the reply to POST /v1/demand and POST /v1/hints.
type Imported struct {
	// RowCount leaves out the hints among PastRows.
	RowCount       int      `json:"row_count"`
	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	// PastRows are the hints that have ended, or the demand that precedes the forecaster's history.
	PastRows RowSample `json:"past_rows,omitzero"`
	// UnknownShardRows are the other rows whose shard does not exist. It lists the first row of each name.
	UnknownShardRows RowSample `json:"unknown_shard_rows,omitzero"`
	// ShardCheckError says why UnknownShardRows may be incomplete.
	ShardCheckError string `json:"shard_check_error,omitempty"`
}

// RowSample counts some rows of a file, and lists the first of them.
type RowSample struct {
	Count int           `json:"count"`
	Rows  []ImportedRow `json:"rows"`
}

// ImportedRow identifies a row of a file by the Number of its line.
type ImportedRow struct {
	Number int    `json:"number"`
	Shard  string `json:"shard"`
}

// Add counts rowCount rows, and lists first if fewer than MaxListedRowCount are listed.
func (s *RowSample) Add(first ImportedRow, rowCount int) {
	if s.Count += rowCount; len(s.Rows) < MaxListedRowCount {
		s.Rows = append(s.Rows, first)
	}
}
