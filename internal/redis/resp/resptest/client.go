// Package resptest is a minimal Redis client for tests that check the exact type and content of replies.
package resptest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/resp"
)

// hangTimeout only turns a hang into a failure.
const hangTimeout = time.Minute

// Reply is a decoded reply.
type Reply struct {
	// Type is the reply's first byte.
	Type byte
	// Text is the content of a string, an error or an integer. It is "-1" for the null array of RESP2.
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
func ReadReply(reader *bufio.Reader) (Reply, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return Reply{}, err
	}
	text, isTerminated := strings.CutSuffix(line[1:], "\r\n")
	reply := Reply{Type: line[0], Text: text, IsNull: line[0] == '_'}
	if isTerminated && strings.IndexByte("+-:_,", reply.Type) >= 0 {
		return reply, nil
	}
	length, err := strconv.Atoi(text)
	if err != nil || strings.IndexByte("$*%~>", reply.Type) < 0 {
		return reply, fmt.Errorf("malformed reply line %q", line)
	}
	if reply.IsNull = length < 0; reply.IsNull {
		return reply, nil
	}
	return reply, reply.readBody(reader, length)
}

func (r *Reply) readBody(reader *bufio.Reader, length int) error {
	if r.Type == '$' {
		data := make([]byte, length+2)
		if _, err := io.ReadFull(reader, data); err != nil || string(data[length:]) != "\r\n" {
			return fmt.Errorf("unterminated bulk string of %d bytes: %w", length, err)
		}
		r.Text = string(data[:length])
		return nil
	}
	if r.Type == '%' {
		length *= 2
	}
	for range length {
		element, err := ReadReply(reader)
		if err != nil {
			return err
		}
		r.Elements = append(r.Elements, element)
	}
	return nil
}

// Client is one connection. Its methods fail the test on an I/O error, so only the test's goroutine may call them.
type Client struct {
	Conn   net.Conn
	t      testing.TB
	reader *bufio.Reader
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
	return &Client{Conn: connection, t: t, reader: bufio.NewReader(connection)}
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
	var data []byte
	for _, text := range commands {
		data = resp.AppendStrings(data, strings.Fields(text)...)
	}
	c.SendRaw(data)
}

// TryReceive returns the next reply, or why there is none.
func (c *Client) TryReceive() (Reply, error) {
	_ = c.Conn.SetReadDeadline(time.Now().Add(hangTimeout))
	return ReadReply(c.reader)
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
	c.SendRaw(resp.AppendStrings(nil, words...))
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
