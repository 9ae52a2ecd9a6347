package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
	"sunkv/internal/version"
)

// commandHeaderBytes is the size of a single command's payload header and opcode.
const commandHeaderBytes = 2

type xreadOptions struct {
	spec.XReadOptions
	// quotaBytes is each stream's share of a reply that cannot hold all entries, or 0.
	quotaBytes int
	// mayOmitStreams ends the reply before the first stream that does not fit.
	mayOmitStreams bool
}

// resolveReadID returns the id after which XREAD returns entries: "$" is the last id, and "+" precedes it. As in
// Valkey, "+" finds nothing if the entry with the last id was deleted.
func resolveReadID(s *stream, text []byte) (streamID, error) {
	switch string(text) {
	case "$":
		return s.last, nil
	case "+":
		if s.entryCount == 0 {
			return s.last, nil
		}
		return s.last.decrement(), nil
	case ">":
		return streamID{}, spec.Error("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	}
	return parseStreamID(text, 0)
}

func runXRead(e *execution, arguments [][]byte) error {
	options, err := spec.ParseXRead(arguments)
	if err == nil {
		err = e.checkHistories(&options)
	}
	if err != nil {
		return err
	}
	return e.readStreams(xreadOptions{XReadOptions: options})
}

// readStreams shortens a reply that is too large only for a blocking read, whose client continues from the last id.
func (e *execution) readStreams(options xreadOptions) error {
	mayShorten, isTooLarge := e.version >= 4 && options.BlockTimeout != 0 && !e.inBlock && options.quotaBytes == 0, false
	start, streamCount := len(e.reply), 0
	positions, keyVersions := make([]streamID, len(options.Keys)), make([]uint64, len(options.Keys))
	var typeErr error
	for index, key := range options.Keys {
		if err := e.checkWork(); err != nil {
			return err
		}
		// A read that has blocked reports a key of another type only once one of its streams has an entry.
		s, err := e.loadStream(key)
		if typeErr = cmp.Or(typeErr, err); typeErr != nil && !e.isResumed {
			return typeErr
		}
		if s.object.exists() {
			keyVersions[index] = s.object.version
		}
		if positions[index], err = resolveReadID(&s, options.IDs[index]); err != nil {
			return err
		}
		if options.FailsIfTrimmed && positions[index].isBefore(s.lastTrimmed) {
			return spec.Errorf("TRIMMED %s is the last trimmed id of key %.128q, and is after %s", s.lastTrimmed.appendText(nil), key, positions[index].appendText(nil))
		}
		hasEntries := positions[index].isBefore(s.last)
		if !isTooLarge {
			streamStart := len(e.reply)
			hasEntries, err = e.replyEntriesAfter(&s, positions[index], &options)
			if options.mayOmitStreams && streamCount > 0 && errors.Is(err, errReplyTooLarge) {
				e.reply = e.reply[:streamStart]
				break
			}
			if isTooLarge = mayShorten && errors.Is(err, errReplyTooLarge); err != nil && !isTooLarge {
				return err
			}
		}
		if !hasEntries || string(options.IDs[index]) == "+" {
			e.observeValue(key)
		}
		if hasEntries {
			streamCount++
		}
	}
	if isTooLarge {
		e.reply = e.reply[:start]
		return e.readStreamsWithinQuota(options, streamCount)
	}
	isBlocked := streamCount == 0 && options.BlockTimeout != 0 && !e.inBlock
	switch {
	case isBlocked:
		e.replyBlocked(positions)
	case streamCount > 0 && typeErr != nil:
		return typeErr
	default:
		e.insertStreamsHeader(start, streamCount)
	}
	if isBlocked || e.isResumed {
		e.insertReadVersion(start, keyVersions)
	}
	return nil
}

// insertStreamsHeader completes the reply at the index start, which has the parts of streamCount streams.
func (e *execution) insertStreamsHeader(start, streamCount int) {
	switch {
	case streamCount == 0:
		e.reply = e.protocol.AppendNullArray(e.reply)
	case e.protocol == resp.RESP3:
		e.reply = slices.Insert(e.reply, start, e.protocol.AppendMap(nil, streamCount)...)
	default:
		e.reply = resp.InsertArray(e.reply, start, streamCount)
	}
}

// replyStreamKey starts one stream's part of such a reply.
func (e *execution) replyStreamKey(s *stream) {
	if e.protocol == resp.RESP2 {
		e.reply = resp.AppendArray(e.reply, 2)
	}
	e.reply = resp.AppendBulk(e.reply, s.object.key)
}

// readStreamsWithinQuota omits streams only if one entry of each does not fit, and the client has named their ids. A
// client that repeats "+", or the "$" that a resumed read has replaced, would skip the entries of an omitted stream.
func (e *execution) readStreamsWithinQuota(options xreadOptions, streamCount int) error {
	start := len(e.reply)
	options.quotaBytes = spec.MaxReplyBytes / streamCount
	err := e.readStreams(options)
	if errors.Is(err, errReplyTooLarge) {
		// The first entries of some streams exceed their quota.
		e.reply, options.Limit = e.reply[:start], 1
		options.mayOmitStreams = !e.isResumed && !slices.ContainsFunc(options.IDs, func(id []byte) bool { return string(id) == "+" })
		return e.readStreams(options)
	}
	return err
}

// replyEntriesAfter appends one stream's part of the reply to XREAD, or nothing if it has no entry after position.
func (e *execution) replyEntriesAfter(s *stream, position streamID, options *xreadOptions) (hasEntries bool, err error) {
	if !position.isBefore(s.last) {
		e.requireStreamEnd(s)
		return false, nil
	}
	start := len(e.reply)
	e.replyStreamKey(s)
	entryCount, err := e.replyEntriesWithin(s, position.increment(), maxStreamID, false, options.Limit, options.quotaBytes)
	if entryCount == 0 {
		e.reply = e.reply[:start]
	}
	return entryCount > 0, err
}

// requireStreamEnd makes a cache hold the range of the future entries of s.
func (e *execution) requireStreamEnd(s *stream) {
	if partial, isPartial := e.reader.(kv.PartialReader); isPartial && s.object.exists() {
		e.lowerBound, e.upperBound = appendKeyAfterEntry(e.lowerBound[:0], s.id, s.last), appendKeyAfterEntry(e.upperBound[:0], s.id, maxStreamID)
		partial.RequireRange(e.lowerBound, e.upperBound)
	}
}

// replyBlocked returns the resolved ids to ResumeBlockedRead.
func (e *execution) replyBlocked(positions []streamID) {
	e.reply = append(e.reply, internalResultMarker)
	for _, position := range positions {
		e.reply = appendChunk(e.reply, position.appendText(nil))
	}
	if e.status == kv.ReadDone {
		e.status = kv.ReadEmpty
	}
}

// ResumeBlockedRead interprets the result of XREAD BLOCK. If it found no entry, blocked is set, and nextPayload repeats
// the read with "$" replaced by an id. Repeating that payload on any replica neither skips nor repeats an entry, and fails
// in another history of the shard.
func ResumeBlockedRead(payload, result []byte, versions *version.Gate) (nextPayload []byte, blocked bool) {
	readVersion, result := cutReadVersion(result)
	if len(result) == 0 || result[0] != internalResultMarker {
		return nil, false
	}
	arguments, _ := splitChunks(nil, payload[commandHeaderBytes:])
	ids, _ := splitChunks(nil, result[1:])
	for index, id := range arguments[len(arguments)-len(ids):] {
		if suffix, isEnd := bytes.CutPrefix(id, []byte("$")); isEnd {
			id = slices.Concat(ids[index], suffix)
		}
		ids[index] = id
	}
	if versions.IsActive(historyVersion) {
		ids[0] = addHistory(ids[0], readVersion.historyID)
	}
	nextPayload = appendChunks(slices.Clone(payload[:commandHeaderBytes]), arguments[:len(arguments)-len(ids)])
	nextPayload[0] |= payloadResumed
	return appendChunks(nextPayload, ids), true
}

// ComputeMaxResumedBytes returns an upper bound on the size of what ResumeBlockedRead returns for payload, an XREAD.
func ComputeMaxResumedBytes(payload []byte) int {
	byteCount := len(payload) + maxHistorySuffixBytes
	for input := (decoder{data: payload[commandHeaderBytes:]}); input.hasMore(); {
		if bytes.HasPrefix(input.readChunk(), []byte("$")) {
			byteCount += maxStreamIDTextBytes
		}
	}
	return byteCount
}
