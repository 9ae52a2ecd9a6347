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
	isGroups, isConsumers := spec.IsKeyword(arguments[0], "groups"), spec.IsKeyword(arguments[0], "consumers")
	switch {
	case e.version < 5 && !isGroups && !spec.IsKeyword(arguments[0], "stream"):
		return spec.Errorf("ERR unknown subcommand '%.64s', expected XINFO STREAM or XINFO GROUPS", arguments[0])
	case isConsumers && len(arguments) != 3:
		return spec.NewArityError("xinfo|consumers")
	case isGroups && len(arguments) > 2:
		return spec.NewArityError("xinfo|groups")
	case !isGroups && !isConsumers && !spec.IsKeyword(arguments[0], "stream"):
		return spec.Errorf("ERR unknown subcommand '%.64s', expected XINFO STREAM, GROUPS or CONSUMERS", arguments[0])
	}
	s, err := e.loadStream(arguments[1])
	switch {
	case err != nil:
		return err
	case !s.object.exists():
		return errNoSuchKey
	case isGroups:
		return e.replyGroupsInfo(&s)
	case isConsumers:
		return e.replyConsumersInfo(&s, arguments[2])
	case len(arguments) > 2:
		return e.replyFullStreamInfo(&s, arguments[2:])
	}
	e.replyStreamSummary(&s, 3)
	e.replyNamedInteger("groups", s.groupCount)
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
	e.reply = resp.AppendBulk(e.reply, "groups")
	return cmp.Or(err, e.replyFullGroupsInfo(s, cmp.Or(limit, math.MaxInt64)))
}

// replyStreamSummary starts a map, to which the caller adds extraPairCount pairs. Clients require the radix tree's fields.
func (e *execution) replyStreamSummary(s *stream, extraPairCount int) {
	replyID := func(name string, id streamID) {
		e.reply = resp.AppendBulk(e.reply, name)
		e.replyStreamID(id)
	}
	e.reply = e.protocol.AppendMap(e.reply, 7+extraPairCount)
	e.replyNamedInteger("length", s.entryCount)
	e.replyNamedInteger("radix-tree-keys", 0)
	e.replyNamedInteger("radix-tree-nodes", 0)
	replyID("last-generated-id", s.last)
	replyID("max-deleted-entry-id", s.maxDeleted)
	e.replyNamedInteger("entries-added", s.entryCount+s.removedCount)
	replyID("recorded-first-entry-id", s.findFirstID())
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
