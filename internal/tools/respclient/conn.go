package respclient

import (
	"bufio"
	"net"
)

// pipelineBufferBytes receives the replies to a typical pipeline in one system call.
const pipelineBufferBytes = 16 << 10

// Conn is one connection. Its user sets the deadlines and closes it.
type Conn struct {
	net.Conn
	reader *bufio.Reader
}

// NewConn wraps an established connection.
func NewConn(established net.Conn) *Conn {
	return &Conn{established, bufio.NewReaderSize(established, pipelineBufferBytes)}
}

// Exchange sends call and reads all of its replies. An error reply is a token, and not an error.
func (c *Conn) Exchange(call *Call) error {
	if _, err := c.Write(call.request); err != nil {
		return err
	}
	return call.readReplies(c.reader)
}

// Receive returns the tokens of the next reply or push message.
func (c *Conn) Receive() ([]Token, error) { return ReadReply(c.reader) }
