package blackbox

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

const (
	replyTimeout  = 10 * time.Second
	idlePoolLimit = 64
)

// connection speaks RESP2 and never resends.
type connection struct {
	net.Conn
	reader *bufio.Reader
}

// reply is flattened: the leaves of nested arrays in order, and the first error among them.
type reply struct {
	values    []string
	errorText string
}

func (c *connection) sendCommands(commands [][]string) error {
	var request []byte
	for _, words := range commands {
		request = fmt.Appendf(request, "*%d\r\n", len(words))
		for _, word := range words {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	if err := c.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return err
	}
	_, err := c.Write(request)
	return err
}

func (c *connection) readReply(result *reply) error {
	line, err := c.reader.ReadString('\n')
	if err != nil {
		return err
	}
	text := strings.TrimSuffix(line[1:], "\r\n")
	switch length := parseInteger(text); {
	case line[0] == '+' || line[0] == ':':
		result.values = append(result.values, text)
	case line[0] == '-':
		result.errorText = text
	case text == "-1":
		result.values = append(result.values, "")
	case line[0] == '$' && length >= 0:
		data := make([]byte, length+2)
		_, err = io.ReadFull(c.reader, data)
		result.values = append(result.values, string(data[:length]))
	case line[0] == '*':
		for ; length > 0 && err == nil; length-- {
			err = c.readReply(result)
		}
	default:
		result.errorText = "malformed reply " + line
	}
	return err
}

// readOutcome reads the replies to o.Commands, and classifies the last one.
func (c *connection) readOutcome(o *operation) error {
	var last reply
	wasQueuingRefused := false
	for range o.Commands {
		wasQueuingRefused = wasQueuingRefused || strings.HasPrefix(last.errorText, "UNAVAILABLE")
		last = reply{}
		if err := c.readReply(&last); err != nil {
			return err
		}
	}
	o.Values, o.Error = last.values, last.errorText
	isBlock := o.Commands[0][0] == "MULTI"
	switch code, _, _ := strings.Cut(o.Error, " "); {
	case code == "" && isBlock && len(o.Values) == 1 && o.Values[0] == "", strings.HasPrefix(o.Error, "EXECABORT REQUIRE failed"):
		o.Outcome = conflicted
	case code == "":
		o.Outcome = succeeded
	case code == "TRYAGAIN", code == "UNAVAILABLE", code == "EXECABORT" && wasQueuingRefused:
		o.Outcome = refused
	case code == "UNKNOWN":
		o.Outcome = unknown
	default:
		o.Outcome = undocumented
	}
	if o.Outcome == succeeded && isBlock && o.Commands[1][0] == "ONCE" {
		o.Values = o.Values[1:]
	}
	return nil
}

// session is one connection to a node, from its pool.
type session struct {
	run        *run
	node       *node
	connection *connection // nil after a failure
}

func (r *run) openSession(n *node) *session {
	s := &session{run: r, node: n}
	select {
	case s.connection = <-n.idleConnections:
	default:
		if socket, err := net.DialTimeout("tcp", n.ClientAddress, replyTimeout); err == nil {
			s.connection = &connection{socket, bufio.NewReader(socket)}
		}
	}
	return s
}

func (s *session) release() {
	if s.connection == nil {
		return
	}
	select {
	case s.node.idleConnections <- s.connection:
	default:
		s.connection.Close()
	}
}

func (s *session) disconnect() {
	if s.connection != nil {
		s.connection.Close()
		s.connection = nil
	}
}

// send writes the operations as one pipeline, and returns them with the outcome of a lost connection.
func (s *session) send(operations []*operation, initial outcome) {
	var commands [][]string
	for _, o := range operations {
		o.Node, o.Call, o.Outcome = s.node.Name, s.run.now(), initial
		if s.connection == nil {
			o.Outcome = unsent
		}
		commands = append(commands, o.Commands...)
	}
	if s.connection != nil && s.connection.sendCommands(commands) != nil {
		s.disconnect()
	}
}

// execute sends the operations as one pipeline, waits for their replies and records them.
func (s *session) execute(operations ...*operation) {
	s.send(operations, disconnected)
	for _, o := range operations {
		if s.connection != nil {
			if err := s.connection.readOutcome(o); err != nil {
				o.Error = err.Error()
				s.disconnect()
				s.node.closeIdleConnections()
			}
		}
		o.Return = s.run.now()
	}
	s.run.history.addOperations(operations...)
}

// abandon sends o and closes the connection after delay, without reading the reply.
func (s *session) abandon(o *operation, delay time.Duration) {
	s.send([]*operation{o}, abandoned)
	time.Sleep(delay)
	s.disconnect()
	o.Return = s.run.now()
	s.run.history.addOperations(o)
}

// execute runs the operations as one pipeline on n, and reports whether the last one succeeded.
func (r *run) execute(n *node, operations ...*operation) bool {
	s := r.openSession(n)
	defer s.release()
	s.execute(operations...)
	return operations[len(operations)-1].Outcome == succeeded
}
