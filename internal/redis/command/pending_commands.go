package command

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// XAUTOCLAIM examines up to claimAttemptFactor times its COUNT of pending entries.
const defaultClaimCount, maxClaimCount, claimAttemptFactor = 100, math.MaxInt64 / 16, 10

// describeGroupWrite is for a command that changes no entry of its stream.
func describeGroupWrite(_ *execution, effects *keyEffects, _ [][]byte) { effects.setKind(typeStream) }

func runXAck(e *execution, arguments [][]byte) error {
	s, err := e.loadStream(arguments[0])
	g := e.findGroup(&s, arguments[1])
	if g == nil {
		return cmp.Or(err, e.replyInteger(0))
	}
	previousCount := g.pendingCount
	for _, text := range arguments[2:] {
		id, err := parseStreamID(text, 0)
		if err != nil {
			return err
		}
		g.deletePending(id)
	}
	return cmp.Or(g.save(), e.replyInteger(previousCount-g.pendingCount))
}

// parsePendingQuery parses [IDLE milliseconds] first last count [consumer].
func parsePendingQuery(options [][]byte) (query pendingQuery, err error) {
	if len(options) < 3 || len(options) > 6 {
		return query, spec.ErrSyntax
	}
	if spec.IsKeyword(options[0], "idle") {
		if query.minIdleMs, err = spec.ParseInteger(options[1]); err != nil || len(options) < 5 {
			return query, cmp.Or[error](err, spec.ErrSyntax)
		}
		options = options[2:]
	}
	if len(options) > 3 {
		query.owner = new(string(options[3]))
	}
	if query.limit, err = spec.ParseInteger(options[2]); err == nil {
		query.first, query.last, err = parseRange(options[0], options[1])
	}
	return query, err
}

func runXPending(e *execution, arguments [][]byte) error {
	query, err := parsePendingQuery(arguments[2:])
	isSummary := len(arguments) == 2
	if err != nil && !isSummary {
		return err
	}
	g, err := e.loadGroup(arguments[0], arguments[1])
	switch {
	case err != nil:
		return err
	case isSummary:
		return g.replyPendingSummary()
	case query.owner != nil && g.findConsumer(*query.owner) == nil:
		e.reply = resp.AppendArray(e.reply, 0)
		return nil
	}
	entries, err := g.listPending(query)
	return cmp.Or(err, replyArray(e, entries, func(entry pendingEntry) error {
		e.reply = resp.AppendArray(e.reply, 4)
		e.replyStreamID(entry.id)
		e.reply = resp.AppendInteger(resp.AppendBulk(e.reply, entry.owner), g.computeIdleMs(entry.deliveryMs))
		return e.replyInteger(entry.deliveryCount)
	}))
}

func (g *consumerGroup) replyPendingSummary() error {
	e := g.e
	if e.reply = resp.AppendInteger(resp.AppendArray(e.reply, 4), g.pendingCount); g.pendingCount == 0 {
		e.reply = e.protocol.AppendNullArray(e.protocol.AppendNull(e.protocol.AppendNull(e.reply)))
		return nil
	}
	e.replyStreamID(g.firstPending)
	e.replyStreamID(g.findPendingEnd(true))
	owners := slices.DeleteFunc(g.listConsumers(), func(listed namedConsumer) bool { return listed.pendingCount == 0 })
	return cmp.Or(e.checkWork(), replyArray(e, owners, func(owner namedConsumer) error {
		e.reply = resp.AppendStrings(e.reply, owner.name, strconv.FormatInt(owner.pendingCount, 10))
		return nil
	}))
}

// claim holds the options and the results of XCLAIM or XAUTOCLAIM.
type claim struct {
	owner                 string
	minIdleMs, deliveryMs int64
	// deliveryCount is negative without RETRYCOUNT.
	deliveryCount         int64
	isForced, omitsFields bool

	claimedCount int
	// deletedIDs were pending, and are no longer in the stream.
	deletedIDs []streamID
}

// parseClaim takes all arguments of the running command.
func (e *execution) parseClaim(arguments [][]byte) (*claim, error) {
	minIdleMs, err := e.parseClaimInteger("min-idle-time", arguments[3])
	return &claim{owner: string(arguments[2]), minIdleMs: minIdleMs, deliveryMs: e.now, deliveryCount: -1}, err
}

func (e *execution) parseClaimInteger(name string, text []byte) (int64, error) {
	value, err := spec.ParseInteger(text)
	if err != nil {
		err = spec.Errorf("ERR Invalid %s argument for %s", name, strings.ToUpper(e.spec.Name))
	}
	return value, err
}

// claimEntry appends the entry to the reply if it can be claimed. The consumer c.owner must exist.
func (g *consumerGroup) claimEntry(c *claim, id streamID) (err error) {
	e := g.e
	entry, isPending := g.findPending(id)
	switch fields, found := e.loadEntry(g.stream, id); {
	case !found && g.deletePending(id):
		c.deletedIDs = append(c.deletedIDs, id)
		return e.checkWork()
	case !found, !isPending && !c.isForced, isPending && g.computeIdleMs(entry.deliveryMs) < c.minIdleMs:
		return e.checkWork()
	case c.omitsFields:
		e.replyStreamID(id)
	default:
		err = e.replyEntry(id, fields)
	}
	if !isPending {
		entry.deliveryCount = 1
	}
	if c.deliveryCount >= 0 {
		entry.deliveryCount = c.deliveryCount
	} else if !c.omitsFields {
		entry.deliveryCount++
	}
	g.putPending(pendingEntry{id, c.deliveryMs, entry.deliveryCount, c.owner})
	g.findConsumer(c.owner).activeMs = e.now
	c.claimedCount++
	return cmp.Or(err, e.checkTrailingNulls(), e.checkWork())
}

// parseClaimOptions applies the options of XCLAIM to c and g.
func (g *consumerGroup) parseClaimOptions(c *claim, options [][]byte) (err error) {
	e := g.e
	for ; len(options) > 0 && err == nil; options = options[1:] {
		consumeKeyword := func(keyword string) (found bool) {
			if found = len(options) > 1 && spec.IsKeyword(options[0], keyword); found {
				options = options[1:]
			}
			return found
		}
		switch {
		case spec.IsKeyword(options[0], "force"):
			c.isForced = true
		case spec.IsKeyword(options[0], "justid"):
			c.omitsFields = true
		case consumeKeyword("idle"):
			var idleMs int64
			idleMs, err = e.parseClaimInteger("IDLE option", options[0])
			c.deliveryMs = e.now - idleMs
		case consumeKeyword("time"):
			c.deliveryMs, err = e.parseClaimInteger("TIME option", options[0])
		case consumeKeyword("retrycount"):
			c.deliveryCount, err = e.parseClaimInteger("RETRYCOUNT option", options[0])
		case consumeKeyword("lastid"):
			var id streamID
			if id, err = parseStreamID(options[0], 0); g.lastDelivered.isBefore(id) {
				g.lastDelivered = id
			}
		default:
			err = spec.Errorf("ERR Unrecognized XCLAIM option '%.128s'", options[0])
		}
	}
	if c.deliveryMs < 0 || c.deliveryMs > e.now {
		c.deliveryMs = e.now
	}
	return err
}

func runXClaim(e *execution, arguments [][]byte) error {
	g, groupErr := e.loadGroup(arguments[0], arguments[1])
	c, err := e.parseClaim(arguments)
	if err = cmp.Or(groupErr, err); err != nil {
		return err
	}
	var ids []streamID
	for _, text := range arguments[4:] {
		id, err := parseStreamID(text, 0)
		if err != nil {
			break
		}
		ids = append(ids, id)
	}
	_, err = g.touchConsumer(c.owner)
	if err = cmp.Or(g.parseClaimOptions(c, arguments[4+len(ids):]), err); err != nil {
		return err
	}
	start := len(e.reply)
	for _, id := range ids {
		if err := g.claimEntry(c, id); err != nil {
			return err
		}
	}
	e.reply = resp.InsertArray(e.reply, start, c.claimedCount)
	return g.save()
}

// parseAutoClaimOptions parses start [COUNT count] [JUSTID].
func parseAutoClaimOptions(c *claim, options [][]byte) (first streamID, count int64, err error) {
	first, _, err = parseRange(options[0], []byte("+"))
	for count, options = defaultClaimCount, options[1:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case spec.IsKeyword(options[0], "justid"):
			c.omitsFields = true
		case len(options) > 1 && spec.IsKeyword(options[0], "count"):
			options = options[1:]
			if count, _ = spec.ParseInteger(options[0]); count < 1 || count > maxClaimCount {
				err = spec.Error("ERR COUNT must be > 0")
			}
		default:
			err = spec.ErrSyntax
		}
	}
	return first, count, err
}

func runXAutoClaim(e *execution, arguments [][]byte) error {
	c, claimErr := e.parseClaim(arguments)
	first, count, err := parseAutoClaimOptions(c, arguments[4:])
	if err = cmp.Or(claimErr, err); err != nil {
		return err
	}
	g, err := e.loadGroup(arguments[0], arguments[1])
	if err != nil {
		return err
	}
	count = min(count, maxDeliveryCount)
	_, consumerErr := g.touchConsumer(c.owner)
	entries, err := g.listPending(pendingQuery{first: first, last: maxStreamID, limit: count*claimAttemptFactor + 1})
	if err = cmp.Or(consumerErr, err); err != nil {
		return err
	}
	var cursor streamID
	start := len(e.reply)
	for index, entry := range entries {
		// The client continues at the cursor, so the command ends before another entry could exceed a limit.
		isNearLimit := len(e.reply)-start > spec.MaxValueBytes/2 || !e.isWithinWork(maxWorkBytes/2)
		if int64(index) == count*claimAttemptFactor || int64(c.claimedCount+len(c.deletedIDs)) == count || index > 0 && isNearLimit {
			cursor = entry.id
			break
		} else if err := g.claimEntry(c, entry.id); err != nil {
			return err
		}
	}
	header := resp.AppendArray(resp.AppendBulk(resp.AppendArray(nil, 3), cursor.appendText(nil)), c.claimedCount)
	e.reply = resp.AppendArray(slices.Insert(e.reply, start, header...), len(c.deletedIDs))
	for _, id := range c.deletedIDs {
		e.replyStreamID(id)
	}
	if err := e.checkTrailingNulls(); err != nil {
		return err
	}
	return g.save()
}
