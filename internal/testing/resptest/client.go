// Package resptest adds assertions on the exact type and content of replies to package respclient.
package resptest

import (
	"bufio"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/tools/respclient"
)

// hangTimeout only turns a hang into a failure.
const hangTimeout = time.Minute

// Reply is a decoded reply.
type Reply struct {
	// Type is the reply's first byte.
	Type byte
	// Text is the content of a string, an error or an integer.
	Text string
	// IsNull is set for each kind of null.
	IsNull bool
	// Elements holds an array, or the alternating keys and values of a map.
	Elements []Reply
}

// String formats a reply as +OK, -ERR text, :1, ,1.5, "bulk", $nil, *nil, _nil, [array], ~[set], >[push] or {map}.
func (r Reply) String() string {
	texts := make([]string, len(r.Elements))
	for index, element := range r.Elements {
		texts[index] = element.String()
	}
	switch {
	case r.IsNull:
		return string(r.Type) + "nil"
	case r.Type == '$':
		return strconv.Quote(r.Text)
	case r.Type == '*':
		return "[" + strings.Join(texts, " ") + "]"
	case r.Type == '~' || r.Type == '>':
		return string(r.Type) + "[" + strings.Join(texts, " ") + "]"
	case r.Type == '%':
		return "{" + strings.Join(texts, " ") + "}"
	}
	return string(r.Type) + r.Text
}

// ReadReply decodes one reply.
func ReadReply(reader *bufio.Reader) (Reply, error) { return buildReply(respclient.ReadReply(reader)) }

// buildReply converts the first element of tokens, unless readErr is set.
func buildReply(tokens []respclient.Token, readErr error) (Reply, error) {
	if readErr != nil {
		return Reply{}, readErr
	}
	reply := Reply{Type: tokens[0].Type, Text: string(tokens[0].Text), IsNull: tokens[0].Type != ':' && tokens[0].Number < 0}
	for remaining := tokens[1:]; int64(len(reply.Elements)) < tokens[0].CountElements(); remaining = respclient.SkipElement(remaining) {
		element, _ := buildReply(remaining, nil)
		reply.Elements = append(reply.Elements, element)
	}
	return reply, nil
}

// Client is one connection. Its methods fail the test on an I/O error, so only the test's goroutine may call them.
type Client struct {
	Conn     net.Conn
	t        testing.TB
	receiver *respclient.Conn
}

// Dial connects to a TCP address, and closes the connection at the end of the test.
func Dial(t testing.TB, address string) *Client {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return NewClient(t, connection)
}

// NewClient closes connection at the end of the test.
func NewClient(t testing.TB, connection net.Conn) *Client {
	t.Cleanup(func() { connection.Close() })
	return &Client{Conn: connection, t: t, receiver: respclient.NewConn(connection)}
}

// SendRaw writes data.
func (c *Client) SendRaw(data []byte) {
	c.t.Helper()
	_ = c.Conn.SetWriteDeadline(time.Now().Add(hangTimeout))
	if _, err := c.Conn.Write(data); err != nil {
		c.t.Fatalf("send %d bytes: %v", len(data), err)
	}
}

// Send writes commands, each a list of words separated by spaces, as one pipeline.
func (c *Client) Send(commands ...string) {
	c.t.Helper()
	var call respclient.Call
	for _, text := range commands {
		call.AddWords(strings.Fields(text)...)
	}
	c.SendRaw(call.Request())
}

// TryReceive returns the next reply, or why there is none.
func (c *Client) TryReceive() (Reply, error) {
	_ = c.Conn.SetReadDeadline(time.Now().Add(hangTimeout))
	return buildReply(c.receiver.Receive())
}

// Receive returns the next reply.
func (c *Client) Receive() Reply {
	c.t.Helper()
	reply, err := c.TryReceive()
	if err != nil {
		c.t.Fatalf("receive a reply: %v", err)
	}
	return reply
}

// Call sends one command and returns its reply.
func (c *Client) Call(words ...string) Reply {
	c.t.Helper()
	var call respclient.Call
	call.AddWords(words...)
	c.SendRaw(call.Request())
	return c.Receive()
}

// Matches reports whether the reply's String equals expected, or starts with it if expected ends in "...".
func (r Reply) Matches(expected string) bool {
	prefix, isPrefix := strings.CutSuffix(expected, "...")
	return r.String() == expected || isPrefix && strings.HasPrefix(r.String(), prefix)
}

// ExpectReplies fails the test unless the next replies match expected.
func (c *Client) ExpectReplies(expected ...string) {
	c.t.Helper()
	for index, text := range expected {
		if reply := c.Receive(); !reply.Matches(text) {
			c.t.Fatalf("reply %d is %.300s, expected %s", index, reply, text)
		}
	}
}

// Expect sends one command, and fails the test unless its reply matches expected.
func (c *Client) Expect(text, expected string) {
	c.t.Helper()
	if reply := c.Call(strings.Fields(text)...); !reply.Matches(expected) {
		c.t.Fatalf("%.100s returned %.300s, expected %s", text, reply, expected)
	}
}
