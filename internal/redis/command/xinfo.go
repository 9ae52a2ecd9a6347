package command

import (
	"cmp"
	"math"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// defaultInfoEntryCount is the COUNT of XINFO STREAM FULL.
const defaultInfoEntryCount = 10

func runXInfo(e *execution, arguments [][]byte) error {
	isGroups := spec.IsKeyword(arguments[0], "groups")
	if isGroups && len(arguments) > 2 {
		return spec.NewArityError("xinfo|groups")
	} else if !isGroups && !spec.IsKeyword(arguments[0], "stream") {
		return spec.Errorf("ERR unknown subcommand '%.64s', expected XINFO STREAM or XINFO GROUPS", arguments[0])
	}
	s, err := e.loadStream(arguments[1])
	switch {
	case err != nil:
		return err
	case !s.object.exists():
		return errNoSuchKey
	case isGroups:
		e.reply = resp.AppendArray(e.reply, 0)
		return nil
	case len(arguments) > 2:
		return e.replyFullStreamInfo(&s, arguments[2:])
	}
	e.replyStreamSummary(&s, 3)
	e.replyNamedInteger("groups", 0)
	return cmp.Or(e.replyEndEntry(&s, "first-entry", false), e.replyEndEntry(&s, "last-entry", true))
}

func (e *execution) replyFullStreamInfo(s *stream, options [][]byte) (err error) {
	if !spec.IsKeyword(options[0], "full") || len(options) != 1 && (len(options) != 3 || !spec.IsKeyword(options[1], "count")) {
		return spec.Error("ERR unknown subcommand or wrong number of arguments for 'STREAM'. Try XINFO HELP.")
	}
	limit := int64(-1)
	if len(options) == 3 {
		if limit, err = spec.ParseInteger(options[2]); err != nil {
			return err
		}
	}
	if limit < 0 {
		limit = defaultInfoEntryCount
	}
	e.replyStreamSummary(s, 2)
	e.reply = resp.AppendBulk(e.reply, "entries")
	_, err = e.replyEntries(s, s.first, s.last, false, cmp.Or(limit, math.MaxInt64))
	e.reply = resp.AppendArray(resp.AppendBulk(e.reply, "groups"), 0)
	return err
}

// replyStreamSummary starts a map, to which the caller adds extraPairCount pairs. Clients require the radix tree's fields.
func (e *execution) replyStreamSummary(s *stream, extraPairCount int) {
	replyID := func(name string, id streamID) {
		e.reply = resp.AppendBulk(e.reply, name)
		e.replyStreamID(id)
	}
	first := s.first
	if s.entryCount == 0 {
		first = streamID{}
	}
	e.reply = e.protocol.AppendMap(e.reply, 7+extraPairCount)
	e.replyNamedInteger("length", s.entryCount)
	e.replyNamedInteger("radix-tree-keys", 0)
	e.replyNamedInteger("radix-tree-nodes", 0)
	replyID("last-generated-id", s.last)
	replyID("max-deleted-entry-id", s.maxDeleted)
	e.replyNamedInteger("entries-added", s.entryCount+s.removedCount)
	replyID("recorded-first-entry-id", first)
}

func (e *execution) replyNamedInteger(name string, value int64) {
	e.reply = resp.AppendInteger(resp.AppendBulk(e.reply, name), value)
}

func (e *execution) replyEndEntry(s *stream, name string, reverse bool) (err error) {
	if e.reply = resp.AppendBulk(e.reply, name); s.entryCount == 0 {
		return e.replyNull()
	}
	e.scanEntries(s, s.first, s.last, reverse, func(id streamID, fields []byte) bool {
		err = e.replyEntry(id, fields)
		return false
	})
	return err
}
