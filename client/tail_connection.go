package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// pingInterval is how often a tail connection makes its node send something.
const pingInterval = time.Second

// replyError is an error reply. It implements redis.Error.
type replyError string

func (e replyError) Error() string { return string(e) }
func (replyError) RedisError()     {}

// tailConnection carries the XTAIL commands of all tails at one node. go-redis cannot, because it expects replies in order.
type tailConnection struct {
	// lifetime ends with the cause of the connection's failure.
	lifetime context.Context
	fail     context.CancelCauseFunc
	// hasOutput wakes the writer.
	hasOutput chan struct{}

	mutex   sync.Mutex
	output  []byte
	lastTag uint64
	waiting map[string]chan any
	// unansweredTags has the tag of each XTAIL that awaits its ordinary reply, and "" for any other command.
	unansweredTags []string
}

func openTailConnection(options *Options, address string) *tailConnection {
	t := &tailConnection{hasOutput: make(chan struct{}, 1), waiting: make(map[string]chan any)}
	t.lifetime, t.fail = context.WithCancelCause(context.Background())
	if options.Password != "" {
		t.queueCommand("auth", cmp.Or(options.Username, "default"), options.Password)
	}
	if options.DisableDemand {
		t.queueCommand("client", "demand", "off")
	}
	go func() {
		connection, err := redis.NewDialer(&redis.Options{TLSConfig: options.TLS, DialTimeout: options.AttemptTimeout})(t.lifetime, "tcp", address)
		if err == nil {
			context.AfterFunc(t.lifetime, func() { connection.Close() })
			go t.writeCommands(connection)
			err = t.readReplies(bufio.NewReader(&timeoutReader{connection: connection, timeout: pingInterval + options.AttemptTimeout}))
		}
		t.fail(err)
	}()
	return t
}

// queueCommand needs the mutex.
func (t *tailConnection) queueCommand(words ...string) {
	tag := ""
	if words[0] == "xtail" {
		tag = words[1]
	}
	t.output, t.unansweredTags = resp.AppendStrings(t.output, words...), append(t.unansweredTags, tag)
	select {
	case t.hasOutput <- struct{}{}:
	default:
	}
}

// readStream runs XTAIL with the arguments of an XREAD of one stream.
func (t *tailConnection) readStream(ctx context.Context, arguments []string) ([]redis.XMessage, error) {
	replies := make(chan any, 1)
	t.mutex.Lock()
	t.lastTag++
	tag := strconv.FormatUint(t.lastTag, 10)
	t.waiting[tag] = replies
	t.queueCommand(append([]string{"xtail", tag}, arguments...)...)
	t.mutex.Unlock()
	select {
	case reply := <-replies:
		return convertEntries(reply)
	case <-t.lifetime.Done():
		return nil, context.Cause(t.lifetime)
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.waiting, tag)
		t.queueCommand("xuntail", tag)
		return nil, ctx.Err()
	}
}

func (t *tailConnection) writeCommands(connection net.Conn) {
	var batch []byte
	for pings := time.Tick(pingInterval); ; batch = batch[:0] {
		select {
		case <-t.lifetime.Done():
			return
		case <-pings:
			t.mutex.Lock()
			t.queueCommand("ping")
			t.mutex.Unlock()
			continue
		case <-t.hasOutput:
			t.mutex.Lock()
			batch, t.output = t.output, batch
			t.mutex.Unlock()
		}
		if _, err := connection.Write(batch); err != nil {
			t.fail(err)
		}
	}
}

// readReplies returns the connection's failure. The error of a command other than XTAIL, such as WRONGPASS, concerns all tails.
func (t *tailConnection) readReplies(reader *bufio.Reader) error {
	for {
		reply, err := readValue(reader)
		if err != nil {
			return err
		}
		if err := t.dispatchReply(reply); err != nil {
			return err
		}
	}
}

func (t *tailConnection) dispatchReply(reply any) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var tag string
	if push, _ := reply.([]any); len(push) == 3 {
		tag, _ = push[1].(string)
		reply = push[2]
	} else {
		if len(t.unansweredTags) > 0 {
			tag, t.unansweredTags = t.unansweredTags[0], t.unansweredTags[1:]
		}
		if refusal, _ := reply.(error); refusal == nil || tag == "" {
			return refusal
		}
	}
	if replies := t.waiting[tag]; replies != nil {
		delete(t.waiting, tag)
		replies <- reply
	}
	return nil
}

// timeoutReader fails if no byte arrives for timeout.
type timeoutReader struct {
	connection net.Conn
	timeout    time.Duration
}

func (r *timeoutReader) Read(buffer []byte) (int, error) {
	_ = r.connection.SetReadDeadline(time.Now().Add(r.timeout)) // If this fails, so does Read.
	return r.connection.Read(buffer)
}

// readValue decodes one RESP2 value as nil, a string, a replyError or a []any.
func readValue(reader *bufio.Reader) (any, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return nil, err
	}
	marker, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	length, err := strconv.Atoi(text)
	switch {
	case marker == '+' || marker == ':':
		return text, nil
	case marker == '-':
		return replyError(text), nil
	case err != nil || length > kv.MaxResultBytes || marker != '$' && marker != '*':
		return nil, fmt.Errorf("sunkv: malformed reply line %.64q", line)
	case length < 0:
		return nil, nil
	case marker == '$':
		data := make([]byte, length+len("\r\n"))
		_, err := io.ReadFull(reader, data)
		return string(data[:length]), err
	}
	elements := make([]any, length)
	for index := 0; index < length && err == nil; index++ {
		elements[index], err = readValue(reader)
	}
	return elements, err
}

// splitNamedList takes apart a stream or an entry of a reply, which is a name and a list.
func splitNamedList(value any) (name string, list []any) {
	if pair, _ := value.([]any); len(pair) == 2 {
		name, _ = pair[0].(string)
		list, _ = pair[1].([]any)
	}
	return name, list
}

func convertEntries(reply any) (converted []redis.XMessage, err error) {
	streams, _ := reply.([]any)
	if len(streams) == 0 {
		err, _ = reply.(error)
		return nil, err
	}
	_, entries := splitNamedList(streams[0])
	for _, entry := range entries {
		id, fields := splitNamedList(entry)
		values := make(map[string]any, len(fields)/2)
		for ; len(fields) >= 2; fields = fields[2:] {
			name, _ := fields[0].(string)
			values[name] = fields[1]
		}
		converted = append(converted, redis.XMessage{ID: id, Values: values})
	}
	return converted, nil
}
