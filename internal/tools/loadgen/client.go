package loadgen

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/respclient"
)

// streamField is the name of the only field of a stream entry.
const streamField = "v"

// Client sends the operations on a Keyspace to any region.
type Client struct {
	Keyspace Keyspace
	// Regions has nil for a region that gets no request.
	Regions []*respclient.Region
}

// Close closes the connections.
func (c *Client) Close() {
	for _, region := range c.Regions {
		if region != nil {
			region.Close()
		}
	}
}

// codec encodes commands and verifies replies, in buffers that it reuses.
type codec struct {
	respclient.Call
	keyspace Keyspace
	scratch  []byte
	entries  []history.Entry
}

var codecPool = sync.Pool{New: func() any { return new(codec) }}

func acquireCodec(keyspace Keyspace) *codec {
	acquired := codecPool.Get().(*codec)
	acquired.Reset()
	acquired.keyspace, acquired.entries = keyspace, acquired.entries[:0]
	return acquired
}

func (c *codec) addKey(key history.Key) {
	c.scratch = c.keyspace.appendKey(c.scratch[:0], key)
	c.AddBytes(c.scratch)
}

func (c *codec) addValue(key history.Key, number uint64) {
	c.scratch = c.keyspace.AppendValue(c.scratch[:0], key, number)
	c.AddBytes(c.scratch)
}

func (c *codec) addAppend(key history.Key, number uint64) {
	c.AddCommand("XADD", 4)
	c.addKey(key)
	c.AddStrings("*", streamField)
	c.addValue(key, number)
}

func (c *codec) addReverseRange(key history.Key, end string, limit int) {
	c.AddCommand("XREVRANGE", 5)
	c.addKey(key)
	c.AddStrings(end, "-", "COUNT", strconv.Itoa(limit))
}

func (c *codec) addOperation(operation *history.Operation) {
	switch operation.Kind {
	case history.Get:
		c.AddCommand("GET", 1)
		c.addKey(operation.Key)
	case history.Set:
		c.AddCommand("SET", 2)
		c.addKey(operation.Key)
		c.addValue(operation.Key, operation.Value)
	case history.ReadTail:
		c.addReverseRange(operation.Key, "+", int(operation.Limit))
	case history.Append:
		c.addAppend(operation.Key, operation.Value)
	}
}

// decodeReply stores the result in operation. Its Entries are valid until the codec is reused.
func (c *codec) decodeReply(operation *history.Operation) (err error) {
	switch reply := c.Tokens[0]; operation.Kind {
	case history.Get:
		operation.Value, err = c.decodeValue(operation.Key, reply)
	case history.Set:
		if string(reply.Text) != "OK" {
			err = fmt.Errorf("%w: SET returned %q", respclient.ErrMalformedReply, reply.Text)
		}
	case history.ReadTail:
		err = c.decodeEntries(operation.Key)
	case history.Append:
		var id history.EntryID
		id, err = parseEntryID(reply.Text)
		c.entries = append(c.entries, history.Entry{ID: id, Value: operation.Value})
	}
	operation.Entries = c.entries
	return err
}

// decodeValue returns the number of a value after verifying all of its bytes.
func (c *codec) decodeValue(key history.Key, token respclient.Token) (uint64, error) {
	if token.Type == '$' && token.Number < 0 {
		return history.Absent, nil
	}
	if token.Type == '$' && len(token.Text) >= MinValueBytes {
		number := binary.BigEndian.Uint64(token.Text)
		if c.scratch = c.keyspace.AppendValue(c.scratch[:0], key, number); bytes.Equal(c.scratch, token.Text) {
			return number, nil
		}
	}
	return 0, fmt.Errorf("%w: no client wrote these %d bytes to the key", respclient.ErrMalformedReply, len(token.Text))
}

// decodeEntries appends the entries of an XREVRANGE reply to c.entries.
func (c *codec) decodeEntries(key history.Key) error {
	const tokensPerEntry = 5 // [id, [field, value]]
	header, tokens := c.Tokens[0], c.Tokens[1:]
	if header.Type != '*' || int64(len(tokens)) != header.Number*tokensPerEntry {
		return fmt.Errorf("%w: expected an array of entries with one field", respclient.ErrMalformedReply)
	}
	for ; len(tokens) > 0; tokens = tokens[tokensPerEntry:] {
		if field := tokens[3].Text; string(field) != streamField {
			return fmt.Errorf("%w: an entry has the field %q", respclient.ErrMalformedReply, field)
		}
		id, idErr := parseEntryID(tokens[1].Text)
		number, valueErr := c.decodeValue(key, tokens[4])
		if err := errors.Join(idErr, valueErr); err != nil {
			return err
		}
		c.entries = append(c.entries, history.Entry{ID: id, Value: number})
	}
	return nil
}

func parseEntryID(text []byte) (history.EntryID, error) {
	first, second, _ := bytes.Cut(text, []byte("-"))
	milliseconds, firstErr := strconv.ParseUint(string(first), 10, 64)
	sequence, secondErr := strconv.ParseUint(string(second), 10, 64)
	if firstErr != nil || secondErr != nil {
		return history.EntryID{}, fmt.Errorf("%w: entry id %q", respclient.ErrMalformedReply, text)
	}
	return history.EntryID{Milliseconds: milliseconds, Sequence: sequence}, nil
}

// classifyError returns what err says about a request. Every error reply but UNKNOWN promises that it was not applied.
func classifyError(err error) history.Outcome {
	if err == nil {
		return history.Succeeded
	}
	serverError, isServerError := errors.AsType[respclient.ServerError](err)
	switch {
	case errors.Is(err, respclient.ErrMalformedReply):
		return history.Corrupt
	case errors.Is(err, respclient.ErrNotSent), isServerError && !strings.HasPrefix(string(serverError), "UNKNOWN"):
		return history.Refused
	}
	return history.Unknown
}

// IsRetryable reports whether a later attempt of the request that failed with err can succeed.
func IsRetryable(err error) bool {
	if serverError, ok := errors.AsType[respclient.ServerError](err); ok {
		code, _, _ := strings.Cut(string(serverError), " ")
		return code == "TRYAGAIN" || code == "UNAVAILABLE" || code == "UNKNOWN" || code == "MOVED"
	}
	return !errors.Is(err, respclient.ErrMalformedReply)
}
