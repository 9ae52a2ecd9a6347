package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// connectionSummary is the changing state of a connection that other connections may read.
type connectionSummary struct {
	name      string
	protocol  resp.Protocol
	hasTopics bool
	account   *account
}

func (c *connection) storeSummary() {
	summary := connectionSummary{c.session.name, c.session.protocol, c.subscriptions.HasTopics(), c.session.account}
	if stored := c.summary.Load(); stored == nil || *stored != summary {
		c.summary.Store(new(summary))
	}
}

func (c *connection) computeAgeSeconds() int64 {
	return int64(c.backend.Clock.Now().Sub(c.acceptTime) / time.Second)
}

// replyConnections replies in the format of CLIENT LIST.
func (c *connection) replyConnections(listed ...*connection) error {
	var text []byte
	for _, other := range listed {
		summary, flags := other.summary.Load(), "N"
		if summary.hasTopics {
			flags = "P"
		}
		text = fmt.Appendf(text, "id=%d addr=%s laddr=%s name=%s age=%d flags=%s db=0 user=%s resp=%d\n",
			other.session.id, other.socket.RemoteAddr(), other.socket.LocalAddr(), summary.name, other.computeAgeSeconds(), flags, summary.account.userName(), summary.protocol)
	}
	if !c.backend.Memory.Admits(len(text)) {
		return c.backend.Failures.Refuse(budget.ErrNoMemory)
	}
	c.replies = resp.AppendBulk(c.replies, text)
	return nil
}

// maxClientFilterWords limits the time of selectConnections.
const maxClientFilterWords = 1024

// selectConnections returns this node's connections that pass all filters, in the order of their ids.
func (c *connection) selectConnections(filters [][]byte, skipsSelf bool) (selected []*connection, err error) {
	if len(filters) > maxClientFilterWords {
		return nil, spec.Errorf("ERR %d words of filters exceed the limit of %d", len(filters), maxClientFilterWords)
	}
	c.server.visitConnections(func(other *connection) { selected = append(selected, other) })
	for len(filters) > 0 {
		if len(filters) == 1 {
			return nil, spec.ErrSyntax
		}
		name, value := filters[0], filters[1]
		number, numberErr := spec.ParseInteger(value)
		matches := func(*connection) bool { return true }
		switch filters = filters[2:]; {
		case spec.IsKeyword(name, "id") && numberErr == nil:
			ids := []int64{number}
			for ; len(filters) > 0; filters = filters[1:] {
				if number, numberErr = spec.ParseInteger(filters[0]); numberErr != nil {
					break
				}
				ids = append(ids, number)
			}
			matches = func(other *connection) bool { return slices.Contains(ids, other.session.id) }
		case spec.IsKeyword(name, "maxage") && numberErr == nil:
			matches = func(other *connection) bool { return other.computeAgeSeconds() >= number }
		case spec.IsKeyword(name, "addr"):
			matches = func(other *connection) bool { return other.socket.RemoteAddr().String() == string(value) }
		case spec.IsKeyword(name, "laddr"):
			matches = func(other *connection) bool { return other.socket.LocalAddr().String() == string(value) }
		case spec.IsKeyword(name, "user"):
			matches = func(other *connection) bool { return other.summary.Load().account.userName() == string(value) }
		case spec.IsKeyword(name, "name"):
			matches = func(other *connection) bool { return other.summary.Load().name == string(value) }
		case spec.IsKeyword(name, "type") && (spec.IsKeyword(value, "normal") || spec.IsKeyword(value, "pubsub")):
			matches = func(other *connection) bool { return other.summary.Load().hasTopics == spec.IsKeyword(value, "pubsub") }
		case spec.IsKeyword(name, "skipme") && (spec.IsKeyword(value, "yes") || spec.IsKeyword(value, "no")):
			skipsSelf = spec.IsKeyword(value, "yes")
		default:
			return nil, spec.Errorf("ERR unknown or invalid filter '%.32s %.32s'", name, value)
		}
		selected = slices.DeleteFunc(selected, func(other *connection) bool { return !matches(other) })
	}
	slices.SortFunc(selected, func(a, b *connection) int { return cmp.Compare(a.session.id, b.session.id) })
	return slices.DeleteFunc(selected, func(other *connection) bool { return skipsSelf && other == c }), nil
}

func runClientList(c *connection, filters [][]byte) error {
	selected, err := c.selectConnections(filters, false)
	if err != nil {
		return err
	}
	return c.replyConnections(selected...)
}

// runClientKill takes filters, or only an address.
func runClientKill(c *connection, filters [][]byte) error {
	isAddress := len(filters) == 1
	if isAddress {
		filters = [][]byte{[]byte("addr"), filters[0]}
	}
	selected, err := c.selectConnections(filters, !isAddress)
	for _, killed := range selected {
		if killed == c {
			c.isClosing = true
		} else {
			killed.socket.Close()
		}
	}
	switch {
	case !isAddress:
		return c.setReplies(resp.AppendInteger(c.replies, int64(len(selected))), err)
	case len(selected) == 0:
		return spec.Error("ERR No such client")
	}
	return c.replyOK()
}
