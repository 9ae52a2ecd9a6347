package command

import (
	"sunkv/internal/redis/spec"
)

// runXSetID never lowers the last id, because trimmed entries up to it may still await deletion, and readers may have passed it.
func runXSetID(e *execution, arguments [][]byte) error {
	last, err := parseStreamID(arguments[1], 0)
	addedCount, maxDeleted := int64(-1), (*streamID)(nil)
	for options := arguments[2:]; len(options) > 0 && err == nil; options = options[min(2, len(options)):] {
		switch {
		case len(options) > 1 && spec.IsKeyword(options[0], "entriesadded"):
			if addedCount, err = spec.ParseInteger(options[1]); addedCount < 0 {
				err = spec.Error("ERR entries_added must be positive")
			}
		case len(options) > 1 && spec.IsKeyword(options[0], "maxdeletedid"):
			maxDeleted = new(streamID)
			if *maxDeleted, err = parseStreamID(options[1], 0); err == nil && last.isBefore(*maxDeleted) {
				err = spec.Error("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
			}
		default:
			err = spec.ErrSyntax
		}
	}
	if err != nil {
		return err
	}
	s, err := e.loadStream(arguments[0])
	switch {
	case err != nil:
		return err
	case !s.object.exists():
		return errNoSuchKey
	case last.isBefore(s.last):
		return spec.Error("ERR The ID specified in XSETID is smaller than the target stream top item")
	case addedCount >= 0 && addedCount < s.entryCount:
		return spec.Error("ERR The entries_added specified in XSETID is smaller than the target stream length")
	}
	if s.last = last; addedCount >= 0 {
		s.removedCount = addedCount - s.entryCount
	}
	if maxDeleted != nil {
		s.maxDeleted = *maxDeleted
	}
	e.saveStream(&s)
	return e.replyOK()
}
