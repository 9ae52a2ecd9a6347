package redisimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// temporaryGroupName creates a stream without entries.
const temporaryGroupName = "sunkv-import"

// compareIDs orders complete stream ids.
func compareIDs(a, b string) int {
	parseID := func(id string) (milliseconds, sequence uint64) {
		first, second, _ := strings.Cut(id, "-")
		milliseconds, _ = strconv.ParseUint(first, 10, 64)
		sequence, _ = strconv.ParseUint(second, 10, 64)
		return milliseconds, sequence
	}
	aMilliseconds, aSequence := parseID(a)
	bMilliseconds, bSequence := parseID(b)
	return cmp.Or(cmp.Compare(aMilliseconds, bMilliseconds), cmp.Compare(aSequence, bSequence))
}

// findMaxPendingCount takes the reply to XINFO STREAM FULL.
func findMaxPendingCount(info any) (maxCount int64) {
	for _, group := range asArray(asMap(info)["groups"]) {
		maxCount = max(maxCount, asInteger(asMap(group)["pel-count"]))
	}
	return maxCount
}

// streamConverter adds a stream's entries. XCLAIM needs its entry, so a pending id without one gets a placeholder.
type streamConverter struct {
	*converter
	// pendingIDs are those above the last added entry, in order.
	pendingIDs     []string
	placeholderIDs []string
	entryCount     int64
}

// addPlaceholders covers the pending ids below id, or all if id is empty.
func (c *streamConverter) addPlaceholders(id string) {
	for ; len(c.pendingIDs) > 0 && (id == "" || compareIDs(c.pendingIDs[0], id) <= 0); c.pendingIDs = c.pendingIDs[1:] {
		if c.pendingIDs[0] != id {
			c.placeholderIDs = append(c.placeholderIDs, c.pendingIDs[0])
			c.addCommand(newCommand("xadd", c.pendingIDs[0], "", ""))
		}
	}
}

func (c *streamConverter) addEntries(entries []any) {
	for _, entry := range entries {
		id := getElement(entry, 0)
		c.addPlaceholders(asText(id))
		added := newCommand("xadd", id)
		added.addArguments(asArray(getElement(entry, 1))...)
		c.addCommand(added)
		c.entryCount++
	}
}

// convertStream creates the state of value.reply, which has all groups and the oldest entries. Entries are immutable, so later
// reads return the others of that state, unless they have been deleted.
func (s *source) convertStream(ctx context.Context, value *sourceValue, output *converter) {
	info, c := asMap(value.reply), &streamConverter{converter: output}
	for _, group := range asArray(info["groups"]) {
		for _, pending := range asArray(asMap(group)["pending"]) {
			c.pendingIDs = append(c.pendingIDs, asText(getElement(pending, 0)))
		}
	}
	slices.SortFunc(c.pendingIDs, compareIDs)
	c.pendingIDs = slices.Compact(c.pendingIDs)
	lastID := asText(info["last-generated-id"])
	// The entry that XCLAIM needs would raise the last id, and XSETID cannot lower it.
	if count := len(c.pendingIDs); count > 0 && compareIDs(lastID, c.pendingIDs[count-1]) < 0 {
		c.require(unsupportedError(fmt.Sprintf("the stream's last id %s is below its pending id %s: raise it with XSETID, or acknowledge the ids above it", lastID, c.pendingIDs[count-1])))
		return
	}
	for entries := asArray(info["entries"]); len(entries) > 0 && c.err == nil; {
		c.addEntries(entries)
		addedID := asText(getElement(entries[len(entries)-1], 0))
		if c.entryCount >= asInteger(info["length"]) || addedID == lastID {
			break
		}
		page, err := s.readPage(ctx, value, entries, "xrange", value.key, "("+addedID, lastID)
		c.require(err)
		entries = asArray(page)
	}
	c.addPlaceholders("")
	if c.entryCount == 0 {
		c.addCommand(newCommand("xgroup create", temporaryGroupName, "0", "mkstream"))
		c.addCommand(newCommand("xgroup destroy", temporaryGroupName))
	}
	for _, group := range asArray(info["groups"]) {
		c.addGroup(asMap(group))
	}
	// From the newest, so that no deletion searches for the stream's next entry.
	for _, id := range slices.Backward(c.placeholderIDs) {
		c.addElement("xdel", 2, id)
	}
	c.closeCommand()
	c.addCommand(newCommand("xsetid", lastID, "entriesadded", max(asInteger(info["entries-added"]), c.entryCount), "maxdeletedid", info["max-deleted-entry-id"]))
}

func (c *streamConverter) addGroup(group map[string]any) {
	name := group["name"]
	c.require(checkName("the name of a group", name))
	c.addCommand(newCommand("xgroup create", name, group["last-delivered-id"], "entriesread", cmp.Or(group["entries-read"], any("-1"))))
	for _, consumer := range asArray(group["consumers"]) {
		consumerName := asMap(consumer)["name"]
		c.require(checkName("the name of a consumer", consumerName))
		added := newCommand("xgroup createconsumer", name, consumerName)
		added.weight = complexCommandWeight
		c.addCommand(added)
	}
	for _, pending := range asArray(group["pending"]) {
		id, owner, deliveryMs, deliveryCount := getElement(pending, 0), getElement(pending, 1), getElement(pending, 2), getElement(pending, 3)
		added := newCommand("xclaim", name, owner, "0", id, "time", deliveryMs, "retrycount", deliveryCount, "force", "justid")
		added.weight = complexCommandWeight
		c.addCommand(added)
	}
}
