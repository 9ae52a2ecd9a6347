package client

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"sunkv/internal/redis/resp"
)

const (
	// subscriptionLimitPrefix starts a node's refusal of a subscription that another node may accept.
	subscriptionLimitPrefix = "ERR the node's subscriptions exceed"
	// refusalFailoverDelay lets the accepted channels of a subscription work most of the time while all nodes refuse another one.
	refusalFailoverDelay = 5 * time.Second
)

// monitoredConnection is the connection of a subscription. It closes itself once reads have waited for timeout without
// data, and after a temporary refusal, which go-redis would never repeat.
// The read deadline belongs to go-redis.
//
// Only Read fails. After a failed Write, go-redis would reconnect without reporting the gap to the receiver.
type monitoredConnection struct {
	net.Conn
	timeout   time.Duration
	onFailure func(error)
	// silentTime is how long reads have waited since the last data.
	silentTime time.Duration
	commands   *io.PipeWriter
	onClose    func()
	scanner    errorScanner
	isRefused  bool
	isClosed   atomic.Bool
}

func newMonitoredConnection(connection net.Conn, timeout time.Duration, onFailure func(error), onClose func()) *monitoredConnection {
	reader, writer := io.Pipe()
	m := &monitoredConnection{Conn: connection, timeout: timeout, onFailure: onFailure, commands: writer, onClose: onClose}
	go func() { m.fail(m.forwardCommands(bufio.NewReader(reader))) }()
	return m
}

func (m *monitoredConnection) fail(err error) {
	if !errors.Is(err, net.ErrClosed) {
		m.onFailure(err)
	}
	m.Close()
}

func (m *monitoredConnection) Close() error {
	m.isClosed.Store(true)
	m.onClose()
	m.commands.CloseWithError(net.ErrClosed)
	return m.Conn.Close()
}

func (m *monitoredConnection) Read(buffer []byte) (int, error) {
	start := time.Now()
	defer time.AfterFunc(m.timeout-m.silentTime, func() { m.fail(os.ErrDeadlineExceeded) }).Stop()
	byteCount, err := m.Conn.Read(buffer)
	if m.silentTime += time.Since(start); byteCount > 0 {
		m.silentTime = 0
	}
	for _, text := range m.scanner.scanData(buffer[:byteCount]) {
		if kind, _ := classifyReply(text); !m.isRefused && (kind == storeFailed || strings.HasPrefix(text, subscriptionLimitPrefix)) {
			m.isRefused = true
			time.AfterFunc(refusalFailoverDelay, func() {
				if !m.isClosed.Load() {
					m.fail(errors.New(text))
				}
			})
		}
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		m.fail(err)
	}
	return byteCount, err
}

func (m *monitoredConnection) Write(data []byte) (int, error) {
	_, _ = m.commands.Write(data) // It fails only after Close, which Read reports.
	return len(data), nil
}

// SetWriteDeadline does nothing, because forwardCommands limits each write.
func (*monitoredConnection) SetWriteDeadline(time.Time) error { return nil }

func (m *monitoredConnection) forwardCommands(reader *bufio.Reader) error {
	for {
		value, err := readValue(reader)
		if err != nil {
			return err
		}
		var words []string
		for _, word := range value.([]any) {
			words = append(words, word.(string))
		}
		for _, part := range splitSubscription(words) {
			_ = m.Conn.SetWriteDeadline(time.Now().Add(m.timeout)) // If this fails, so does Write.
			if _, err := m.Conn.Write(resp.AppendStrings(nil, part...)); err != nil {
				return err
			}
		}
	}
}

// splitSubscription returns commands with the effect of words, with one name each. After a failover, go-redis repeats all names
// in one command, which a node would refuse for its size, or for one name that is invalid or forbidden.
func splitSubscription(words []string) (parts [][]string) {
	if !strings.HasSuffix(words[0], "subscribe") || len(words) <= 2 {
		return [][]string{words}
	}
	for _, name := range words[1:] {
		parts = append(parts, []string{words[0], name})
	}
	return parts
}
