package command

import (
	"bytes"
	"strconv"

	"sunkv/internal/redis/spec"
)

// A history is one sequence of a shard's writes. A stream id names the same entry only within one history, so XREAD accepts
// ids of the form ID@HISTORY, and fails in any other history.

const (
	historyVersion = 7
	// maxHistorySuffixBytes is the size of the separator and of a history id.
	maxHistorySuffixBytes = len(spec.HistorySeparator) + 16
)

// computeHistoryID returns 0 for a shard that does not exist. A drop, a restore, a replacement and a recovery give the name
// another random shard id, and an accepted loss raises the term epoch.
func (e *execution) computeHistoryID() uint64 {
	if e.version < historyVersion {
		return e.reader.ShardID()
	}
	return e.reader.ShardID() + uint64(e.reader.TermEpoch())
}

// checkHistories removes the history suffixes from options.IDs, and fails unless each names the shard's current history.
func (e *execution) checkHistories(options *spec.XReadOptions) error {
	if e.version < historyVersion {
		return nil
	}
	for index, cursor := range options.IDs {
		id, suffix, hasHistory := bytes.Cut(cursor, []byte(spec.HistorySeparator))
		if !hasHistory {
			continue
		}
		historyID, err := strconv.ParseUint(string(suffix), 16, 64)
		if err != nil {
			return spec.Errorf("ERR the history id in %.64q is not a hexadecimal number of 64 bits", cursor)
		}
		if currentID := e.computeHistoryID(); historyID != currentID {
			return spec.Errorf("HISTORY %x is the history of key %.128q, expected %x: its shard was created, dropped, restored or rolled back", currentID, options.Keys[index], historyID)
		}
		options.IDs[index] = id
	}
	return nil
}

// addHistory returns cursor with the suffix for historyID, unless it has a suffix. A read that begins in a missing shard has
// seen no history, and continues in the first one.
func addHistory(cursor []byte, historyID uint64) []byte {
	if historyID == 0 || bytes.Contains(cursor, []byte(spec.HistorySeparator)) {
		return cursor
	}
	return strconv.AppendUint(append(bytes.Clone(cursor), spec.HistorySeparator...), historyID, 16)
}

// IsHistoryError reports whether reply is the error of an XREAD whose shard has another history.
func IsHistoryError(reply []byte) bool { return bytes.HasPrefix(reply, []byte("-HISTORY ")) }
