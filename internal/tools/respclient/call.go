// Package respclient is the RESP client of the load generator, the benchmarks and the tests. A Conn is one connection,
// a Pool gives each request in flight to a node its own, and a Region chooses the node by slot. It never resends, tells
// an unsent request from one with an unknown outcome, and allocates nothing per request. It shares no code with the
// server's codec, so an encoding bug there cannot cancel out here.
package respclient

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
)

const maxBulkBytes = 512 << 20

// Token is one element of a RESP2 or RESP3 reply. The elements of an aggregate follow its token.
type Token struct {
	// Type is the element's first byte: one of + - : , _ $ * % ~ >.
	Type byte
	// Number is an integer's value, or the length of a bulk string or an aggregate. It is -1 for null.
	Number int64
	// Text is the content of a string, an error or a number.
	Text []byte
}

// CountElements returns the number of elements that the token contains directly. A map has two per entry.
func (t *Token) CountElements() int64 {
	switch t.Type {
	case '*', '~', '>':
		return max(t.Number, 0)
	case '%':
		return 2 * max(t.Number, 0)
	}
	return 0
}

// ServerError is an error reply.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Call holds the commands of one round trip and their replies. Reset makes it reusable.
type Call struct {
	// Tokens holds all replies in order. It is valid until Reset.
	Tokens []Token
	// ReplyTimes holds when each reply was complete, if RecordsReplyTimes is set.
	ReplyTimes        []time.Time
	RecordsReplyTimes bool

	request      []byte
	commandCount int
	text         []byte
}

// Reset removes all commands.
func (c *Call) Reset() { c.request, c.commandCount = c.request[:0], 0 }

// AddCommand starts a command. The caller then adds exactly argumentCount arguments.
func (c *Call) AddCommand(name string, argumentCount int) {
	c.commandCount++
	c.addHeader('*', argumentCount+1)
	c.AddStrings(name)
}

// AddWords adds a whole command: its name, and then its arguments.
func (c *Call) AddWords(words ...string) {
	c.AddCommand(words[0], len(words)-1)
	c.AddStrings(words[1:]...)
}

// Request returns the encoded commands. It is valid until Reset.
func (c *Call) Request() []byte { return c.request }

// AddStrings adds arguments to the current command.
func (c *Call) AddStrings(arguments ...string) {
	for _, argument := range arguments {
		c.addHeader('$', len(argument))
		c.request = append(append(c.request, argument...), '\r', '\n')
	}
}

// AddBytes adds a copy of argument to the current command.
func (c *Call) AddBytes(argument []byte) {
	c.addHeader('$', len(argument))
	c.request = append(append(c.request, argument...), '\r', '\n')
}

func (c *Call) addHeader(prefix byte, length int) {
	c.request = append(strconv.AppendInt(append(c.request, prefix), int64(length), 10), '\r', '\n')
}

// ReadReply returns the tokens of the next reply or push message.
func ReadReply(reader *bufio.Reader) ([]Token, error) {
	call := Call{commandCount: 1}
	err := call.readReplies(reader)
	return call.Tokens, err
}

// readReplies fills c.Tokens with one reply per command.
func (c *Call) readReplies(reader *bufio.Reader) error {
	c.Tokens, c.ReplyTimes, c.text = c.Tokens[:0], c.ReplyTimes[:0], c.text[:0]
	for range c.commandCount {
		for pendingCount := int64(1); pendingCount > 0; pendingCount-- {
			token, err := c.readToken(reader)
			if err != nil {
				return err
			}
			pendingCount += token.CountElements()
			c.Tokens = append(c.Tokens, token)
		}
		if c.RecordsReplyTimes {
			c.ReplyTimes = append(c.ReplyTimes, time.Now())
		}
	}
	return nil
}

// ErrMalformedReply classifies a reply that is not RESP, or does not have the shape that its command requires.
var ErrMalformedReply = errors.New("malformed reply")

func (c *Call) readToken(reader *bufio.Reader) (Token, error) {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return Token{}, err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' {
		return Token{}, fmt.Errorf("%w: line %q", ErrMalformedReply, line)
	}
	token, content := Token{Type: line[0]}, line[1:len(line)-2]
	switch token.Type {
	case '$', '=', '*', '%', '~', '>':
		if token.Number, err = strconv.ParseInt(string(content), 10, 64); err != nil || token.Number > maxBulkBytes {
			break
		}
		if (token.Type == '$' || token.Type == '=') && token.Number >= 0 {
			token.Text, err = c.readBulk(reader, int(token.Number))
		}
		return token, err
	case '_':
		token.Number = -1
		return token, nil
	case ':':
		if token.Number, err = strconv.ParseInt(string(content), 10, 64); err != nil {
			break
		}
		fallthrough
	case '+', '-', ',', '#', '(':
		c.text = append(c.text, content...)
		token.Text = c.text[len(c.text)-len(content):]
		return token, nil
	}
	return Token{}, fmt.Errorf("%w: line %q", ErrMalformedReply, line)
}

func (c *Call) readBulk(reader *bufio.Reader, length int) ([]byte, error) {
	start, end := len(c.text), len(c.text)+length
	c.text = slices.Grow(c.text, length+2)[:end+2]
	_, err := io.ReadFull(reader, c.text[start:])
	if err == nil && string(c.text[end:]) != "\r\n" {
		err = fmt.Errorf("%w: unterminated bulk string of %d bytes", ErrMalformedReply, length)
	}
	return c.text[start:end], err
}

// findServerError returns the first error reply, at any depth.
func (c *Call) findServerError() error {
	for _, token := range c.Tokens {
		if token.Type == '-' {
			return ServerError(token.Text)
		}
	}
	return nil
}

// SkipElement returns the tokens after the first element of tokens, with all that it contains.
func SkipElement(tokens []Token) []Token {
	for pendingCount := int64(1); pendingCount > 0 && len(tokens) > 0; pendingCount-- {
		pendingCount += tokens[0].CountElements()
		tokens = tokens[1:]
	}
	return tokens
}
