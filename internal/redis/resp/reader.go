// Package resp decodes commands and encodes replies of the Redis protocol, versions RESP2 and RESP3.
package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

const (
	// BaseBufferBytes is the size of a Reader's permanent buffer, and the limit on an inline command.
	BaseBufferBytes = 16 << 10
	// maxDeclaredLength is the largest count or length that is skipped. A larger one is a protocol error.
	maxDeclaredLength = 512 << 20
	// maxHeaderBytes is the longest header line, including its type byte and CRLF.
	maxHeaderBytes = 16
	// maxGrowthFactor bounds an enlarged buffer by the bytes that have arrived.
	maxGrowthFactor = 8
	// trailerBytes is the capacity for options behind a large argument.
	trailerBytes = 1 << 10
	// retainedArgumentCount is the largest argument list whose memory is kept between commands.
	retainedArgumentCount = 256
)

var (
	// ErrProtocol classifies malformed input. The position of the next command is unknown, so reading must stop.
	ErrProtocol = errors.New("Protocol error") //nolint:staticcheck // Clients match this capitalization.
	// ErrTooLarge classifies a command that exceeds Limits. It was skipped, and reading can continue.
	ErrTooLarge = errors.New("command is too large")
	// ErrNoMemory reports that Memory refused to buffer a command. It was skipped, and reading can continue.
	ErrNoMemory = errors.New("no memory to buffer the command")
)

// Limits bound one command. They are checked against declared lengths, before the data is buffered.
type Limits struct {
	ArgumentCount int
	ArgumentBytes int
	// CommandBytes limits the sum of the arguments' lengths.
	CommandBytes int
}

// Memory accounts for the bytes that a Reader holds beyond BaseBufferBytes.
type Memory interface {
	// Reserve reports whether byteCount more bytes may be allocated, and counts them if so.
	Reserve(byteCount int) bool
	Release(byteCount int)
}

// span locates an argument, relative to the start of its command.
type span struct{ offset, length int32 }

// Reader decodes commands. Its buffer grows only when data has filled it, never from a declared length alone.
type Reader struct {
	source io.Reader
	limits Limits
	memory Memory

	base   []byte
	buffer []byte
	// buffer[start:position] is the decoded part of the current command, and buffer[position:end] is not decoded.
	start, position, end int
	// refusal is why the current command is being skipped, or nil.
	refusal   error
	spans     []span
	arguments [][]byte
}

// NewReader returns a Reader that calls source.Read only when it holds no complete command.
func NewReader(source io.Reader, limits Limits, memory Memory) *Reader {
	base := make([]byte, BaseBufferBytes)
	return &Reader{source: source, limits: limits, memory: memory, base: base, buffer: base}
}

// Attach gives a Reader without input or reserved memory to another user.
func (r *Reader) Attach(source io.Reader, memory Memory) { r.source, r.memory = source, memory }

// Buffered returns the number of received bytes that follow the last command.
func (r *Reader) Buffered() int { return r.end - r.position }

// IsEnlarged reports whether the Reader holds reserved memory.
func (r *Reader) IsEnlarged() bool { return len(r.buffer) > len(r.base) }

// RetainedBytes returns the reserved memory that the Reader keeps for the input after the last command.
func (r *Reader) RetainedBytes() int {
	if r.Buffered() <= len(r.base) {
		return 0
	}
	return len(r.buffer)
}

// Close releases reserved memory and discards buffered input.
func (r *Reader) Close() {
	r.start, r.position, r.end = 0, 0, 0
	r.replaceBuffer(r.base)
}

// ReadCommand returns the next command's name and arguments, which are valid until the next call on r.
func (r *Reader) ReadCommand() ([][]byte, error) {
	for {
		r.beginCommand()
		if err := r.require(1); err != nil {
			return nil, err
		}
		var err error
		if r.buffer[r.position] == '*' {
			err = r.readArray()
		} else {
			err = r.readInline()
		}
		if err != nil {
			return nil, err
		}
		if len(r.arguments) > 0 {
			return r.arguments, nil
		}
	}
}

// Prefetch reads from the source once if the buffer has capacity, to detect a closed connection between commands.
func (r *Reader) Prefetch() error {
	r.beginCommand()
	if r.Buffered() == len(r.buffer) {
		return nil
	}
	return r.fill()
}

func (r *Reader) beginCommand() {
	r.start, r.refusal = r.position, nil
	if cap(r.spans) > retainedArgumentCount || cap(r.arguments) > retainedArgumentCount {
		r.spans, r.arguments = nil, nil
	}
	r.spans, r.arguments = r.spans[:0], r.arguments[:0]
	if r.IsEnlarged() && r.Buffered() <= len(r.base) {
		r.replaceBuffer(r.base)
	}
}

func (r *Reader) readArray() error {
	count, err := r.readHeader('*', "multibulk")
	if err != nil {
		return err
	}
	if count > r.limits.ArgumentCount {
		r.refusal = fmt.Errorf("%w: %d arguments exceed the limit of %d", ErrTooLarge, count, r.limits.ArgumentCount)
	}
	totalBytes := 0
	for range count {
		length, err := r.readHeader('$', "bulk")
		if err != nil {
			return err
		}
		totalBytes += length
		if r.refusal == nil {
			r.refusal = r.checkLimits(length, totalBytes)
		}
		if err := r.readBulk(length); err != nil {
			return err
		}
	}
	if r.refusal != nil {
		return r.refusal
	}
	for _, argument := range r.spans {
		first := r.start + int(argument.offset)
		last := first + int(argument.length)
		r.arguments = append(r.arguments, r.buffer[first:last:last])
	}
	return nil
}

func (r *Reader) checkLimits(length, totalBytes int) error {
	if length > r.limits.ArgumentBytes {
		return fmt.Errorf("%w: an argument of %d bytes exceeds the limit of %d", ErrTooLarge, length, r.limits.ArgumentBytes)
	}
	if totalBytes > r.limits.CommandBytes {
		return fmt.Errorf("%w: its arguments exceed the limit of %d bytes", ErrTooLarge, r.limits.CommandBytes)
	}
	return nil
}

// readHeader decodes a line of the form marker, digits, CRLF.
func (r *Reader) readHeader(marker byte, name string) (int, error) {
	for {
		line := r.buffer[r.position:min(r.end, r.position+maxHeaderBytes)]
		if len(line) > 0 && line[0] != marker {
			return 0, fmt.Errorf("%w: expected %q, got %q", ErrProtocol, marker, line[0])
		}
		index, value := 1, 0
		for ; index < len(line) && line[index]-'0' <= 9 && value <= maxDeclaredLength; index++ {
			value = value*10 + int(line[index]-'0')
		}
		complete := index+2 <= len(line)
		if complete && index > 1 && value <= maxDeclaredLength && line[index] == '\r' && line[index+1] == '\n' {
			r.position += index + 2
			return value, nil
		}
		if complete || len(line) == maxHeaderBytes {
			return 0, fmt.Errorf("%w: invalid %s length in %q", ErrProtocol, name, line)
		}
		if err := r.fill(); err != nil {
			return 0, err
		}
	}
}

// readBulk records the next length bytes as an argument, or skips them once the command is refused.
func (r *Reader) readBulk(length int) error {
	remaining := length
	for remaining > r.Buffered() {
		remaining -= r.Buffered()
		r.position = r.end
		r.ensureCapacity(remaining)
		if err := r.fill(); err != nil {
			return err
		}
	}
	r.position += remaining
	if err := r.require(2); err != nil {
		return err
	}
	if r.buffer[r.position] != '\r' || r.buffer[r.position+1] != '\n' {
		return fmt.Errorf("%w: expected CRLF after a bulk string of %d bytes", ErrProtocol, length)
	}
	if r.refusal == nil {
		r.spans = append(r.spans, span{offset: int32(r.position - length - r.start), length: int32(length)})
	}
	r.position += 2
	return nil
}

func (r *Reader) readInline() error {
	for searched := 0; ; {
		window := r.buffer[r.position:min(r.end, r.position+BaseBufferBytes)]
		if index := bytes.IndexByte(window[searched:], '\n'); index >= 0 {
			r.position += searched + index + 1
			var err error
			r.arguments, err = splitInline(r.arguments, window[:searched+index])
			return err
		}
		if searched = len(window); searched == BaseBufferBytes {
			return fmt.Errorf("%w: inline command exceeds the limit of %d bytes", ErrProtocol, BaseBufferBytes)
		}
		if err := r.fill(); err != nil {
			return err
		}
	}
}

func (r *Reader) require(byteCount int) error {
	for r.Buffered() < byteCount {
		if err := r.fill(); err != nil {
			return err
		}
	}
	return nil
}

// ensureCapacity enlarges a buffer that the current command fills, and refuses the command if it cannot. At least
// missingBytes of the command are still to come.
func (r *Reader) ensureCapacity(missingBytes int) {
	if r.refusal != nil || r.end-r.start < len(r.buffer) {
		return
	}
	addedBytes := min(max(missingBytes+trailerBytes, len(r.buffer)), (maxGrowthFactor-1)*len(r.buffer))
	if r.memory.Reserve(addedBytes) {
		r.replaceBuffer(make([]byte, len(r.buffer)+addedBytes))
	} else {
		r.refusal = ErrNoMemory
	}
}

// fill frees capacity in the buffer and reads from the source once.
func (r *Reader) fill() error {
	r.ensureCapacity(0)
	if r.refusal != nil {
		r.start = r.position
	}
	if r.start > 0 {
		r.replaceBuffer(r.buffer)
	}
	byteCount, err := r.source.Read(r.buffer[r.end:])
	r.end += byteCount
	if byteCount > 0 {
		return nil
	}
	return err
}

// replaceBuffer moves the retained input to the start of buffer, which can be the current buffer.
func (r *Reader) replaceBuffer(buffer []byte) {
	if len(buffer) != len(r.buffer) {
		clear(r.arguments[:cap(r.arguments)])
	}
	if len(buffer) < len(r.buffer) {
		r.memory.Release(len(r.buffer) - len(buffer))
	}
	r.end = copy(buffer, r.buffer[r.start:r.end])
	r.buffer, r.start, r.position = buffer, 0, r.position-r.start
}
