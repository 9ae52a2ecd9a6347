// Package respclient is the load generator's Redis Cluster client. It gives each request in flight its own
// connection, never resends, tells an unsent request from one with an unknown outcome, and allocates nothing per
// request. It shares no code with the server's codec, so an encoding bug there cannot cancel out here.
package respclient

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

const maxBulkBytes = 512 << 20

// Token is one element of a RESP2 reply. The elements of an array follow its token.
type Token struct {
	// Type is the element's first byte: + - : $ or *.
	Type byte
	// Number is an integer's value, or the length of a bulk string or an array. It is -1 for null.
	Number int64
	Text   []byte
}

// ServerError is an error reply.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Call holds the commands of one round trip and their replies. Reset makes it reusable.
type Call struct {
	// Tokens holds all replies in order. It is valid until Reset.
	Tokens []Token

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

// readReplies fills c.Tokens with one reply per command.
func (c *Call) readReplies(reader *bufio.Reader) error {
	c.Tokens, c.text = c.Tokens[:0], c.text[:0]
	for pendingCount := int64(c.commandCount); pendingCount > 0; pendingCount-- {
		token, err := c.readToken(reader)
		if err != nil {
			return err
		}
		if token.Type == '*' {
			pendingCount += max(token.Number, 0)
		}
		c.Tokens = append(c.Tokens, token)
	}
	return nil
}

// ErrMalformedReply classifies a reply that is not RESP2, or does not have the shape that its command requires.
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
	start := len(c.text)
	if token.Type == '+' || token.Type == '-' {
		c.text = append(c.text, content...)
		token.Text = c.text[start:]
		return token, nil
	}
	token.Number, err = strconv.ParseInt(string(content), 10, 64)
	if err != nil || token.Type != ':' && (token.Type != '$' && token.Type != '*' || token.Number > maxBulkBytes) {
		return Token{}, fmt.Errorf("%w: line %q", ErrMalformedReply, line)
	}
	if token.Type == '$' && token.Number >= 0 {
		end := start + int(token.Number)
		c.text = slices.Grow(c.text, int(token.Number)+2)[:end+2]
		token.Text = c.text[start:end]
		_, err = io.ReadFull(reader, c.text[start:])
	}
	return token, err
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
		if tokens[0].Type == '*' {
			pendingCount += max(tokens[0].Number, 0)
		}
		tokens = tokens[1:]
	}
	return tokens
}
