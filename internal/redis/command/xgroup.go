package command

import (
	"cmp"
	"math"

	"sunkv/internal/redis/spec"
)

// groupSubcommands holds the names and arities of the subcommands of XGROUP.
var groupSubcommands = map[string]*spec.Command{
	"create": {Name: "create", Arity: -5}, "setid": {Name: "setid", Arity: -5}, "destroy": {Name: "destroy", Arity: 4},
	"createconsumer": {Name: "createconsumer", Arity: 5}, "delconsumer": {Name: "delconsumer", Arity: 5},
}

// parseGroupOptions takes all arguments of XGROUP.
func parseGroupOptions(arguments [][]byte, isCreate bool) (createsStream bool, readCount int64, err error) {
	readCount = unknownReadCount
	for options := arguments[min(4, len(arguments)):]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case isCreate && spec.IsKeyword(options[0], "mkstream"):
			createsStream = true
		case len(options) > 1 && spec.IsKeyword(options[0], "entriesread"):
			options = options[1:]
			if readCount, err = spec.ParseInteger(options[0]); readCount < unknownReadCount {
				err = spec.Error("ERR value for ENTRIESREAD must be positive or -1")
			}
		default:
			err = spec.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. Try XGROUP HELP.", arguments[0])
		}
	}
	return createsStream, readCount, err
}

func runXGroup(e *execution, arguments [][]byte) error {
	subcommand := spec.FindByName(groupSubcommands, arguments[0])
	if subcommand == nil {
		return NewSubcommandError("xgroup", arguments)
	} else if !subcommand.AcceptsCount(1 + len(arguments)) {
		return spec.NewArityError("xgroup|" + subcommand.Name)
	}
	createsStream, readCount, err := parseGroupOptions(arguments, subcommand.Name == "create")
	if err != nil {
		return err
	}
	s, err := e.loadStream(arguments[1])
	switch g := e.findGroup(&s, arguments[2]); {
	case err != nil:
		return err
	case !s.object.exists() && !createsStream:
		return spec.Error("ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
	case subcommand.Name == "create":
		created := e.decodeGroup(&s, arguments[2], nil)
		if err := created.setPosition(arguments[3], readCount); err != nil || g != nil {
			return cmp.Or[error](err, spec.Error("BUSYGROUP Consumer Group name already exists"))
		}
		return cmp.Or(created.create(), e.replyOK())
	case subcommand.Name == "destroy":
		if g != nil {
			g.destroy()
		}
		return e.replyBoolean(g != nil)
	case g == nil:
		return newMissingGroupError(arguments[1], arguments[2])
	case subcommand.Name == "setid":
		if err := g.setPosition(expandRangeEnd(arguments[3]), readCount); err != nil {
			return err
		}
		return cmp.Or(g.save(), e.replyOK())
	case subcommand.Name == "createconsumer":
		return g.runCreateConsumer(string(arguments[3]))
	default:
		return g.runDeleteConsumer(string(arguments[3]))
	}
}

func newMissingGroupError(key, name []byte) error {
	return spec.Errorf("NOGROUP No such consumer group '%.1024s' for key name '%s'", name, key)
}

// expandRangeEnd replaces "-" and "+" by the ids that they stand for.
func expandRangeEnd(text []byte) []byte {
	if id, isExclusive, err := parseRangeBound(text, 0); err == nil && !isExclusive {
		return id.appendText(nil)
	}
	return text
}

func (g *consumerGroup) setPosition(idText []byte, readCount int64) (err error) {
	if g.lastDelivered, g.readCount = g.stream.last, readCount; string(idText) != "$" {
		g.lastDelivered, err = parseStreamID(idText, 0)
	}
	return err
}

func (g *consumerGroup) create() error {
	if err := spec.CheckLength("group name", len(g.name), spec.MaxKeyBytes); err != nil {
		return err
	}
	for _, id := range []*uint64{&g.stream.id, &g.stream.groupsID, &g.number} {
		if *id == 0 {
			*id = g.e.allocateCollectionID()
		}
	}
	g.flush()
	g.e.addGroupCount(g.stream, 1)
	return nil
}

func (g *consumerGroup) destroy() {
	g.e.deleteRecord(g.stream.encodeGroupKey(g.name))
	g.e.scheduleGarbage(g.encodePrefix(), computePrefixEnd(g.encodePrefix()))
	g.e.addGroupCount(g.stream, -1)
}

// addGroupCount saves s. An existing key keeps its version, because changes of groups do not abort a WATCH.
func (e *execution) addGroupCount(s *stream, delta int64) {
	if s.groupCount += delta; !s.object.exists() {
		e.saveStream(s)
		return
	}
	changed := s.object
	changed.body = s.encodeBody()
	e.writeObject(&s.object, &changed)
}

func (g *consumerGroup) runCreateConsumer(name string) error {
	if g.findConsumer(name) != nil {
		return g.e.replyInteger(0)
	} else if _, err := g.touchConsumer(name); err != nil {
		return err
	}
	return cmp.Or(g.save(), g.e.replyInteger(1))
}

func (g *consumerGroup) runDeleteConsumer(name string) error {
	if g.findConsumer(name) == nil {
		return g.e.replyInteger(0)
	}
	entries, err := g.listPending(pendingQuery{last: maxStreamID, limit: math.MaxInt64, owner: &name})
	if err != nil {
		return err
	}
	for _, entry := range entries {
		g.deletePending(entry.id)
	}
	delete(g.consumers, name)
	g.changes[string(g.encodeConsumerKey(name))] = nil
	g.consumerCount--
	return cmp.Or(g.save(), g.e.replyInteger(int64(len(entries))))
}
